"""Overloads many node processes on a few cores under attack, and prints one JSON line.

    collapse.py --node-cores 0-2 --harness-core 3 --rate 1600 [options of nuhaven-harness run]

`goodput` is the mean of the updates per second that reached the last node in the last 15 s of the load.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

MEASURED_SECONDS = 15
POLL_SECONDS = 0.2
HARNESS_OPTIONS = (
    "run --full-quorums --network wan --drain-timeout 5 --quiet-senders 5 --verify-timeout 0 --direct-writes false"
    " --byzantine 0.2 --behavior drop,delay,equivocate,withhold,lie --json"
)
REPORTED_FIELDS = ("published", "delivered_everywhere", "quiet_sender_p99_ms", "max_totality_ms", "host_steal_percent")


def count_children(process_id: int) -> int:
    return sum(len(path.read_text().split()) for path in Path(f"/proc/{process_id}/task").glob("*/children"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--harness", default="target/release/nuhaven-harness")
    parser.add_argument("--node-cores", required=True, help="a list for taskset")
    parser.add_argument("--harness-core", required=True, help="a core outside --node-cores")
    parser.add_argument("--nodes", type=int, default=96)
    parser.add_argument("--duration", type=int, default=30)
    arguments, further_options = parser.parse_known_args()
    if arguments.duration < MEASURED_SECONDS:
        parser.error(f"--duration {arguments.duration} is below {MEASURED_SECONDS}")
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        command = ["taskset", "-c", arguments.node_cores, arguments.harness, *HARNESS_OPTIONS.split(), *further_options]
        command += [f"--nodes={arguments.nodes}", f"--duration={arguments.duration}", f"--dir={directory}/run"]
        process = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
        # The nodes inherit the harness's cores, so it moves only after it has started them.
        while process.poll() is None and count_children(process.pid) < arguments.nodes:
            time.sleep(POLL_SECONDS)
        if process.poll() is None:
            move_command = ["taskset", "-a", "-c", "-p", arguments.harness_core, str(process.pid)]
            subprocess.run(move_command, stdout=subprocess.DEVNULL, check=False)
        output = process.communicate()[0]
    if not output:
        sys.exit(f"{' '.join(command)} printed no report and exited with status {process.returncode}")
    report = json.loads(output.splitlines()[-1])
    last_goodputs = report["goodput_by_second"][arguments.duration - MEASURED_SECONDS : arguments.duration]
    result = {name: report[name] for name in REPORTED_FIELDS}
    print(json.dumps({"goodput": round(sum(last_goodputs) / MEASURED_SECONDS), **result}))


if __name__ == "__main__":
    main()
