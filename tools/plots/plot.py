"""Draws SVG figures from the reports in a directory. Requires Python 3.11 and matplotlib."""

import argparse
import json
import math
import statistics
import sys
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

import matplotlib
from matplotlib.axes import Axes
from matplotlib.figure import Figure

Report = dict[str, Any]

LATENCY_TARGETS_MS = {"Goal": 1000, "Required": 2000}


def read_reports(path: Path) -> list[Report]:
    """Reads JSON lines, and flattens the nested `report` of nuhaven-peers."""
    lines = [json.loads(line) for line in path.read_text(encoding="utf-8-sig").splitlines() if line.strip()]
    return [line | line.get("report", {}) for line in lines]


def draw_latency_distribution(axes: Axes, paths: list[Path]) -> None:
    """A curve ends at the last percentile whose messages were delivered."""
    for path in paths:
        for report in read_reports(path):
            points = [
                (latency_ms if latency_ms < sys.float_info.max else math.nan, 100 - percentile)
                for percentile, latency_ms in report["latency_distribution_ms"]
                if percentile < 100
            ]
            counts = f"{report['delivered_everywhere']:,} of {report['published']:,} delivered"
            axes.plot(*zip(*points, strict=True), label=f"{path.stem.removeprefix('latency-')} ({counts})")
    for label, latency_ms in LATENCY_TARGETS_MS.items():
        axes.scatter([latency_ms], [1], color="black", marker="x", zorder=3)
        axes.annotate(label, (latency_ms, 1), xytext=(0, -6), textcoords="offset points", rotation=90, va="top")
    axes.set(xlabel="Time until the last honest node has a message (ms)", yscale="log")
    axes.set_yticks([50, 10, 1, 0.1], ["p50", "p90", "p99", "p99.9"])
    axes.set_xlim(left=0)


def draw_waits(axes: Axes, paths: list[Path]) -> None:
    """Draws one bar per report that has a time table, for the first 90% of the nodes."""
    tables = {
        path.stem.removeprefix("latency-"): report["time_table"]
        for path in paths
        for report in read_reports(path)
        if "time_table" in report
    }
    starts_ms = [0.0] * len(tables)
    for waits in zip(*(table["waits"] for table in tables.values()), strict=True):
        widths_ms = [wait["first_90_percent"] or 0.0 for wait in waits]
        axes.barh(list(tables), widths_ms, left=starts_ms, label=waits[0]["name"])
        starts_ms = [start + width for start, width in zip(starts_ms, widths_ms, strict=True)]
    # The legend takes the right third.
    axes.set(xlabel="Mean time that an update waits for (ms)", xlim=(0, 1.5 * max(starts_ms, default=1)))
    axes.invert_yaxis()


def draw_by_node_count(field: str, y_label: str, axes: Axes, paths: list[Path]) -> None:
    """Draws `field` of every run as a point, and a line through each system's medians."""
    series: dict[str, dict[int, list[float]]] = {}
    for report in (report for path in paths for report in read_reports(path) if field in report):
        series.setdefault(report.get("system", "nuhaven"), {}).setdefault(report["nodes"], []).append(report[field])
    for system, runs in series.items():
        (line,) = axes.plot(sorted(runs), [statistics.median(runs[count]) for count in sorted(runs)], label=system)
        for node_count, values in runs.items():
            axes.scatter([node_count] * len(values), values, color=line.get_color(), s=14)
    axes.set(xlabel="Members", ylabel=y_label, xticks=sorted({count for runs in series.values() for count in runs}))
    axes.set_ylim(0, axes.get_ylim()[1] * 1.05)


draw_cpu = partial(draw_by_node_count, "cpu_us_per_delivery", "CPU per delivery (µs)")
draw_highest_rate = partial(draw_by_node_count, "highest_rate", "Highest rate within a p99 of 2 s (messages/s)")

# Each figure's name, the pattern of its input files, and its function.
FIGURES: list[tuple[str, str, Callable[[Axes, list[Path]], None]]] = [
    ("latency-distribution", "latency-*.json", draw_latency_distribution),
    ("waits", "latency-*.json", draw_waits),
    ("cost-by-node-count", "node-count.jsonl", draw_cpu),
    ("peers-cpu", "peers-cpu.jsonl", draw_cpu),
    ("peers-rate", "peers-rate.jsonl", draw_highest_rate),
]


def main() -> None:
    patterns = ", ".join(pattern for _, pattern, _ in FIGURES)
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report_directory", type=Path, help=f"contains some of {patterns}")
    parser.add_argument("--output-directory", type=Path, default=Path(__file__).resolve().parents[2] / "docs/figures")
    arguments = parser.parse_args()
    inputs = {name: sorted(arguments.report_directory.glob(pattern)) for name, pattern, _ in FIGURES}
    if not any(inputs.values()):
        parser.error(f"report_directory {arguments.report_directory} contains none of {patterns}")
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    # Equal reports give identical files.
    matplotlib.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "nuhaven"})
    for name, pattern, draw_figure in FIGURES:
        if not inputs[name]:
            print(f"skipped {name}.svg: no {pattern}")
            continue
        figure = Figure(figsize=(8, 4), layout="constrained")
        axes = figure.add_subplot()
        try:
            draw_figure(axes, inputs[name])
        except (KeyError, ValueError) as error:
            sys.exit(f"{arguments.report_directory / pattern} has an invalid report: {error!r}")
        axes.minorticks_off()
        axes.grid(alpha=0.2)
        axes.legend()
        figure.savefig(arguments.output_directory / f"{name}.svg", metadata={"Date": None})
        print(f"wrote {name}.svg")


if __name__ == "__main__":
    main()
