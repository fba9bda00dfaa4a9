#!/usr/bin/env python3
"""Print every retained and future delivery once, and fail over among nodes with a checkpoint.

Usage: subscribe.py API_URL TOKEN_FILE [API_URL TOKEN_FILE]...

List the nodes with the longest retention first.
"""

import base64
import io
import itertools
import json
import re
import sys
import time
from collections.abc import Iterator
from http.client import HTTPException
from pathlib import Path
from typing import Any
from urllib.error import HTTPError
from urllib.request import ProxyHandler, Request, build_opener

SEQ_INDEX_BITS = 18  # seq >> SEQ_INDEX_BITS identifies an incarnation of the sender.
SILENCE_TIMEOUT_SECONDS = 6
MAX_LAG_MS = 5000
OPENER = build_opener(ProxyHandler({}))  # A proxy from the environment would receive the token.


def follow_records(nodes: list[tuple[str, str]]) -> Iterator[dict[str, Any]]:
    """Yield delivery, gap and alias records from `nodes`, a list of API URLs with their tokens."""
    last_seen: dict[tuple[int, int], dict[str, Any]] = {}
    federation: str | None = None
    max_lag_ms = MAX_LAG_MS
    pruned_urls: set[str] = set()  # A gap is accepted only after every other node has been tried without progress.
    for api_url, token in itertools.cycle(nodes):
        url = f"{api_url}/v1/deliveries?follow=true&aliases=true"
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
                    sender_id, seq = record["sender_id"], record.get("seq") or record["last_seq"]
                    last_seen[sender_id, int(seq) >> SEQ_INDEX_BITS] = {"sender_id": sender_id, "seq": seq}
                    pruned_urls.clear()
                    yield record
        except (OSError, HTTPException, ValueError) as error:
            print(f"{api_url}: {error!r}", file=sys.stderr)
            if isinstance(error, HTTPError) and error.code == 410:
                pruned_urls.add(api_url)
            elif isinstance(error, HTTPError) and is_deferred(error):
                pruned_urls.clear()  # That node may retain the messages.
        time.sleep(0.5)


def is_deferred(error: HTTPError) -> bool:
    """Return whether the node is reachable but cannot serve the request yet. A proxy sends no problem document."""
    is_from_node = error.headers.get_content_type() == "application/problem+json"
    return error.code in (408, 429) or (error.code >= 500 and is_from_node)


def decode_payload(record: dict[str, Any]) -> str | bytes:
    """Return the payload as text in its charset (by default UTF-8), or as bytes if it is not such text."""
    payload = base64.b64decode(record["payload"])
    charset = re.search(r';\s*charset="?([\w.:-]+)', record["content_type"], re.IGNORECASE)
    try:
        return payload.decode(charset[1] if charset else "utf-8")
    except (LookupError, RuntimeError, ValueError):  # The sender chooses the codec.
        return payload


if __name__ == "__main__":
    if len(sys.argv) < 3 or len(sys.argv) % 2 == 0:
        sys.exit(__doc__)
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
