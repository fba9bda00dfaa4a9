#!/usr/bin/env python3
"""Print every retained and future delivery once, and fail over among nodes with a checkpoint.

Usage: subscribe.py API_URL TOKEN_FILE [API_URL TOKEN_FILE]...

List the nodes with the longest retention first.
"""

import base64
import gzip
import io
import itertools
import json
import re
import sys
import time
import zlib
from collections.abc import Iterator
from http.client import HTTPException
from pathlib import Path
from typing import Any
from urllib.error import HTTPError
from urllib.request import ProxyHandler, Request, build_opener

SEQ_INDEX_BITS = 18  # seq >> SEQ_INDEX_BITS identifies an incarnation of the sender.
SILENCE_TIMEOUT_SECONDS = 6
MAX_EXPANDED_SIZE = 1 << 20
MAX_LAG_MS = 5000
SAFE_URL = re.compile(r"https://.*|http://(localhost|127(\.\d+){3}|\[::1\])(:\d+)?(/.*)?")
OPENER = build_opener(ProxyHandler({}))  # A proxy from the environment would receive the token.

LastSeen = dict[tuple[int, int], dict[str, Any]]  # The entries of a checkpoint, by sender and incarnation.


def follow_records(nodes: list[tuple[str, str]]) -> Iterator[dict[str, Any]]:
    """Yield delivery, gap and alias records from `nodes`, a list of API URLs with their tokens."""
    last_seen: LastSeen = {}
    federation: str | None = None
    max_lag_ms = MAX_LAG_MS
    pruned_urls: set[str] = set()  # A gap is accepted only after every other node has been tried without progress.
    for api_url, token in itertools.cycle(nodes):
        url = f"{api_url}/v1/deliveries?follow=true&aliases=true&ancestors=true"
        if api_url in pruned_urls:
            url += "&accept_gap=true"
        headers = {"Authorization": f"Bearer {token}"}
        try:
            if federation is None:  # Nodes of any other federation then refuse the checkpoint.
                request = Request(f"{api_url}/v1/status", None, headers)
                with OPENER.open(request, timeout=SILENCE_TIMEOUT_SECONDS) as response:
                    federation = json.load(response)["federation"]
            checkpoint = {"federation": federation, "last_seen": list(last_seen.values())}
            request = Request(url, json.dumps(checkpoint).encode(), headers)
            with OPENER.open(request, timeout=SILENCE_TIMEOUT_SECONDS) as response:
                for line in map(json.loads, response):
                    if "error" in line:
                        raise ConnectionError(line["error"]["detail"])
                    if heartbeat := line.get("heartbeat"):
                        for mark in heartbeat.get("ancestors", []):
                            apply_mark(last_seen, mark)
                        if heartbeat["state"] != "cut_off":
                            pruned_urls.clear()  # This node has the unseen messages, or can fetch them.
                        if heartbeat["state"] != "ready":
                            raise ConnectionError(f"the node is not ready: {heartbeat}")
                        if heartbeat["lag_ms"] > max_lag_ms:
                            # A stream can wait 20 s for messages of the checkpoint. Each new stream restarts that wait.
                            max_lag_ms *= 2
                            raise ConnectionError(f"the node is behind: {heartbeat}")
                        if heartbeat["lag_ms"] == 0:
                            max_lag_ms = MAX_LAG_MS
                        continue
                    record = line.get("gap") or line.get("alias") or line
                    seq = record.get("origin_seq") or record.get("seq") or record["last_seq"]
                    advance_entry(last_seen, record["sender_id"], seq)
                    pruned_urls.clear()
                    yield record
        except (OSError, HTTPException, ValueError) as error:
            print(f"{api_url}: {error!r}", file=sys.stderr)
            if isinstance(error, HTTPError) and error.code == 410:
                pruned_urls.add(api_url)
            elif isinstance(error, HTTPError) and is_deferred(error):
                pruned_urls.clear()  # That node may retain the messages.
        time.sleep(0.5)


def advance_entry(last_seen: LastSeen, sender_id: int, seq: str) -> dict[str, Any]:
    """Raise the entry of the incarnation of `seq` to `seq`, and return that entry."""
    entry = last_seen.setdefault((sender_id, int(seq) >> SEQ_INDEX_BITS), {"sender_id": sender_id, "seq": seq})
    entry["seq"] = max(entry["seq"], seq, key=int)
    return entry


def apply_mark(last_seen: LastSeen, mark: dict[str, Any]) -> None:
    """Let one entry stand for its sender's earlier incarnations, which keeps the checkpoint small."""
    advance_entry(last_seen, mark["sender_id"], mark["seq"])["ancestors"] = True
    for seq in map(int, mark["covers"]):
        key = mark["sender_id"], seq >> SEQ_INDEX_BITS
        if key in last_seen and int(last_seen[key]["seq"]) <= seq:
            del last_seen[key]


def is_deferred(error: HTTPError) -> bool:
    """Return whether the node is reachable but cannot serve the request yet. A proxy sends no problem document."""
    is_from_node = error.headers.get_content_type() == "application/problem+json"
    return error.code in (408, 429) or (error.code >= 500 and is_from_node)


def expand_payload(payload: bytes) -> bytes:
    """Return the content of a gzip payload, or the payload if it is malformed or exceeds MAX_EXPANDED_SIZE."""
    try:
        content = gzip.GzipFile(fileobj=io.BytesIO(payload)).read(MAX_EXPANDED_SIZE + 1)
    except (EOFError, OSError, zlib.error):
        return payload
    return content if len(content) <= MAX_EXPANDED_SIZE else payload


def decode_payload(record: dict[str, Any]) -> str | bytes:
    """Return the payload as text in its charset (by default UTF-8), or as bytes if it is not such text."""
    payload = base64.b64decode(record["payload"])
    if record.get("payload_encoding") == "gzip":
        payload = expand_payload(payload)
    charset = re.search(r';\s*charset="?([\w.:-]+)', record["content_type"], re.IGNORECASE)
    try:
        return payload.decode(charset[1] if charset else "utf-8")
    except (LookupError, RuntimeError, ValueError):  # The sender chooses the codec.
        return payload


if __name__ == "__main__":
    if len(sys.argv) < 3 or len(sys.argv) % 2 == 0:
        sys.exit(__doc__)
    if not all(map(SAFE_URL.fullmatch, sys.argv[1::2])):
        sys.exit("API_URL must use https:// unless it is a loopback address, or the token would travel unencrypted")
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(errors="backslashreplace")  # The locale's encoding may lack a message's characters.
    tokens = [Path(path).read_text("utf-8-sig").strip() for path in sys.argv[2::2]]
    for record in follow_records(list(zip(sys.argv[1::2], tokens))):
        # repr() escapes terminal control characters in text from other members.
        if "payload" in record:
            print(f"{record['sender']!r}: {decode_payload(record)!r}", flush=True)
        elif "duplicate_of" in record:
            print(f"{record['id']} is another id of {record['duplicate_of']}", file=sys.stderr)
        else:
            print(f"{record['sender']!r}: seq {record['first_seq']} to {record['last_seq']} is pruned", flush=True)
