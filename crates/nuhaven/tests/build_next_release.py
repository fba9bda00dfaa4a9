#!/usr/bin/env python3
"""Build a `nuhaven` that claims the next release and wire version, and sends a packet kind that this release lacks.

Usage: build_next_release.py OUTPUT_FILE. `end_to_end/rolling_upgrade.rs` takes that file from NUHAVEN_NEXT_BINARY.
"""

import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[3]
# Every packet of another class is answered with one of the new kind, whatever the session's wire version.
SEND_STATEMENT = "if class != Class::Control { self.send_packet(peer, &Packet::Next(Bytes::from_static(&[7; 200]))); }"
# The file, a regular expression with one match, and its replacement.
EDITS = [
    ("version.rs", r"(pub const MAX_WIRE_VERSION: u8 = \d+);", r"\1 + 1;"),
    ("wire/mod.rs", r"#\[serde\(other\)\]", r"Next(Bytes), \g<0>"),
    ("engine/mod.rs", r"Packet::Unknown =>", r"Packet::Next(_) => {} \g<0>"),
    ("engine/mod.rs", r"self\.liveness\.record_packet\(.*;", rf"\g<0> {SEND_STATEMENT}"),
]


def edit_sources(workspace: Path) -> None:
    for file_name, pattern, replacement in EDITS:
        path = workspace / "crates/nuhaven-proto/src" / file_name
        source, match_count = re.subn(pattern, replacement, path.read_text())
        if match_count != 1:
            sys.exit(f"{file_name} has {match_count} matches of {pattern!r}, expected 1")
        path.write_text(source)
    manifest = workspace / "Cargo.toml"
    release = tomllib.loads(manifest.read_text())["workspace"]["package"]["version"]
    major, minor, _ = release.split(".")
    manifest.write_text(manifest.read_text().replace(f'"{release}"', f'"{major}.{int(minor) + 1}.0"'))


def build_binary(workspace: Path) -> str:
    """Return the executable's path. Building a test selects the dependencies that the workspace's tests have built."""
    command = ["cargo", "test", "--offline", "--no-run", "--workspace", "--test", "roster"]
    command += ["--message-format", "json-render-diagnostics", "--config", "profile.dev.debug=false"]
    environment = {"CARGO_TARGET_DIR": str(REPOSITORY / "target"), **os.environ, "CARGO_INCREMENTAL": "0"}
    result = subprocess.run(command, cwd=workspace, env=environment, stdout=subprocess.PIPE, check=True)
    artifacts = [artifact for artifact in map(json.loads, result.stdout.splitlines()) if artifact.get("executable")]
    return str(next(artifact["executable"] for artifact in artifacts if artifact["target"]["name"] == "nuhaven"))


def main() -> None:
    with tempfile.TemporaryDirectory() as directory:
        ignore = shutil.ignore_patterns(".git", "target", "node_modules", "corpus")
        # shutil.copy sets new modification times, so cargo never reuses a build of other sources.
        shutil.copytree(REPOSITORY, directory, ignore=ignore, copy_function=shutil.copy, dirs_exist_ok=True)
        edit_sources(Path(directory))
        shutil.copy(build_binary(Path(directory)), sys.argv[1])


if __name__ == "__main__":
    main()
