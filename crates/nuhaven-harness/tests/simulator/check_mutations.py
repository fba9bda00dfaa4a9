#!/usr/bin/env python3
"""Remove one safety rule at a time from a temporary copy of the sources, and require the simulator's tests to fail."""

import os
import re
import shutil
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[4]
ENGINE_DIRECTORY = Path("crates/nuhaven-proto/src/engine")


@dataclass(frozen=True)
class Mutation:
    name: str
    file_name: str
    original: str
    replacement: str


MUTATIONS = [
    Mutation(
        "no fsync before a vote",
        "commit.rs",
        "let batch = Batch { ends_frame, committed_at: now, ..std::mem::take(&mut commits.open) };",
        # Only the votes skip the wait; deliveries and own messages still wait for their batch.
        "let votes = std::mem::take(&mut commits.open.votes); commits.has_unframed_votes |= !votes.is_empty();"
        "commits.in_flight.push_front((0, Batch { ends_frame, votes, committed_at: now, ..Batch::default() }));"
        "let batch = Batch { committed_at: now, ..std::mem::take(&mut commits.open) };",
    ),
    Mutation("no feedback rule", "rules.rs", "counts[READY] >= thresholds.feedback_threshold", "false"),
    Mutation("no id binding", "binding.rs", "hashes.next() == Some(group.hash)", "hashes.next().is_some()"),
    Mutation("no link id check", "checks.rs", "check.has_mismatch |= delivered_id.is_some();", ""),
    Mutation("no wait for links", "rules.rs", ".find(|&slot| !self.frontier.contains(slot))", ".find(|_| false)"),
]


def list_failed_tests(source_directory: Path) -> list[str]:
    """Run the simulator's tests. Exit if they do not compile or do not run to the end."""
    result = subprocess.run(
        ["cargo", "test", "--locked", "--package", "nuhaven-harness", "--test", "simulator"],
        cwd=source_directory,
        env={**os.environ, "CARGO_TARGET_DIR": str(REPOSITORY / "target/mutations")},
        capture_output=True,
        text=True,
        check=False,
    )
    if "test result:" not in result.stdout:
        sys.exit(f"{result.stderr}\ncargo test exited with status {result.returncode} and no test result")
    return sorted(re.findall(r"^test (\S+) \.\.\. FAILED$", result.stdout, re.MULTILINE))


def check_mutations(source_directory: Path) -> None:
    for mutation in MUTATIONS:
        match_count = (source_directory / ENGINE_DIRECTORY / mutation.file_name).read_text().count(mutation.original)
        if match_count != 1:
            sys.exit(f"{mutation.file_name} has {match_count} matches of {mutation.original!r}, expected 1")
    if failed_tests := list_failed_tests(source_directory):
        sys.exit(f"tests fail without a mutation: {', '.join(failed_tests)}")
    for mutation in MUTATIONS:
        path = source_directory / ENGINE_DIRECTORY / mutation.file_name
        source = path.read_text()
        path.write_text(source.replace(mutation.original, mutation.replacement))
        failed_tests = list_failed_tests(source_directory)
        path.write_text(source)
        if not failed_tests:
            sys.exit(f"no test fails with the mutation {mutation.name!r}")
        print(f"{mutation.name}: {len(failed_tests)} failed tests: {', '.join(failed_tests)}", flush=True)


def main() -> None:
    with tempfile.TemporaryDirectory() as directory:
        ignore = shutil.ignore_patterns(".git", "target", "node_modules")
        # shutil.copy sets new modification times, so cargo never reuses a build of an earlier mutation.
        shutil.copytree(REPOSITORY, directory, ignore=ignore, copy_function=shutil.copy, dirs_exist_ok=True)
        check_mutations(Path(directory))


if __name__ == "__main__":
    main()
