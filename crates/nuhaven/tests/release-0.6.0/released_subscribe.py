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
from urllib.parse import quote
from urllib.request import ProxyHandler, Request, build_opener

SEQ_INDEX_BITS = 18  # seq >> SEQ_INDEX_BITS identifies an incarnation of the sender.
SILENCE_TIMEOUT_SECONDS = 6
BLOCKED_TIMEOUT_SECONDS = 30  # A stream without `follow` can wait this long for a record.
MAX_LAG_MS = 5000
OPENER = build_opener(ProxyHandler({}))  # A proxy from the environment would receive the token.


def follow_records(nodes: list[tuple[str, str]]) -> Iterator[dict[str, Any]]:
    """Yield delivery, gap and alias records from `nodes`, a list of API URLs with their tokens."""
    last_seen: dict[tuple[int, int], dict[str, Any]] = {}
    federation: str | None = None
    max_lag_ms = MAX_LAG_MS
    pruned_urls: set[str] = set()  # A gap is accepted only after every other node has been tried without progress.
    gap_urls: set[str] = set()  # Left at a gap since the checkpoint advanced, or refusing it after that.
    source_urls: set[str] = set()  # The nodes that serve a part of the last gap.
    retry_times: dict[str, float] = {}
    for api_url, token in itertools.cycle(nodes):
        url = f"{api_url}/v1/deliveries?follow=true&aliases=true"
        is_gap_source = api_url in source_urls
        source_urls.discard(api_url)
        if api_url in pruned_urls or is_gap_source:
            url += "&accept_gap=true"
        headers = {"Authorization": f"Bearer {token}"}
        is_connected = False
        try:
            if federation is None:  # Nodes of any other federation then refuse the checkpoint.
                request = Request(f"{api_url}/v1/status", None, headers)
                with OPENER.open(request, timeout=SILENCE_TIMEOUT_SECONDS) as response:
                    federation = json.load(response)["federation"]
            checkpoint: dict[str, Any] = {"federation": federation, "last_seen": list(last_seen.values())}
            request = Request(url, json.dumps(checkpoint).encode(), headers)
            with OPENER.open(request, timeout=SILENCE_TIMEOUT_SECONDS) as response:
                is_connected = True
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
                    served_seq = None
                    if "gap" in line:
                        checkpoint["last_seen"] = list(last_seen.values())
                        others = [node for node in nodes if node[0] != api_url]
                        end_seq = int(record["last_seq"]) + 1
                    # Only the gaps of pruned records have the stream's start cursor.
                    if "gap" in line and record["cursor"] != response.headers["Nuhaven-Cursor"]:
                        others = [node for node in others if node[0] not in gap_urls]
                        seqs = search_gap(others, checkpoint, record, retry_times)
                        source_urls = {url for url, seq in seqs.items() if seq < end_seq}
                        if source_urls:
                            served_seq = min(seqs.values())
                            record["last_seq"] = str(served_seq - 1)
                    elif "gap" in line and is_gap_source:
                        # A pruned range is accepted only if another node has recorded it as a gap, and none serves it.
                        is_final = any(is_healthy(node, retry_times) for node in others if node[0] in gap_urls)
                        seqs = search_gap(others, checkpoint, record, retry_times)
                        if set(seqs.values()) != {end_seq}:
                            # Without an answer from the node that was left, the next search includes this node.
                            gap_urls = gap_urls | {api_url} if is_final else set()
                            raise ConnectionError(f"the node has pruned seq {record['first_seq']}")
                    if not served_seq or served_seq > int(record["first_seq"]):
                        sender_id, seq = record["sender_id"], record.get("seq") or record["last_seq"]
                        last_seen[sender_id, int(seq) >> SEQ_INDEX_BITS] = {"sender_id": sender_id, "seq": seq}
                        gap_urls.clear()
                        pruned_urls.clear()
                        yield record
                    if served_seq:
                        gap_urls.add(api_url)
                        pruned_urls.clear()
                        raise ConnectionError(f"the node has a gap at seq {served_seq}, which another node may serve")
        except (OSError, HTTPException, ValueError) as error:
            print(f"{api_url}: {error!r}", file=sys.stderr)
            if gap_urls and is_refusal(error):  # An earlier 410 may concern only the start of a gap.
                gap_urls.add(api_url)
            elif api_url in gap_urls and not is_connected:  # It may have failed during the last search.
                gap_urls.clear()
            if isinstance(error, HTTPError) and error.code == 410:
                pruned_urls.add(api_url)
            elif isinstance(error, HTTPError) and is_deferred(error):
                pruned_urls.clear()  # That node may retain the messages.
        time.sleep(0.5)


def search_gap(
    nodes: list[tuple[str, str]], checkpoint: dict[str, Any], gap: dict[str, Any], retry_times: dict[str, float]
) -> dict[str, int]:
    """Return the results of `find_first_served_seq` that are not None, by API URL."""
    return {node[0]: seq for node in nodes if (seq := find_first_served_seq(node, checkpoint, gap, retry_times))}


def find_first_served_seq(
    node: tuple[str, str], checkpoint: dict[str, Any], gap: dict[str, Any], retry_times: dict[str, float]
) -> int | None:
    """Return the lowest seq in `gap` that `node` may serve, or the seq after `gap` if it has recorded that gap too.

    Return None in any other case, or if the node is not healthy.
    """
    api_url, token = node
    headers = {"Authorization": f"Bearer {token}"}
    first_seq, last_seq = int(gap["first_seq"]), int(gap["last_seq"])
    if not is_healthy(node, retry_times):
        return None
    url = f"{api_url}/v1/deliveries?payload=false&aliases=true&accept_gap=true&sender={quote(gap['sender'])}"
    try:
        request = Request(url, json.dumps(checkpoint).encode(), headers)
        with OPENER.open(request, timeout=SILENCE_TIMEOUT_SECONDS + BLOCKED_TIMEOUT_SECONDS) as response:
            for line in map(json.loads, response):
                code = line.get("error", {}).get("code")
                if code == "recovering":
                    return first_seq
                if code == "pruned":
                    return find_first_served_seq(node, checkpoint, gap, retry_times)
                record = line.get("alias", line)
                if "seq" in record and first_seq <= int(record["seq"]) <= last_seq:
                    return int(record["seq"])
                if (other := line.get("gap")) and int(other["first_seq"]) <= last_seq <= int(other["last_seq"]):
                    return None if other["cursor"] == response.headers["Nuhaven-Cursor"] else last_seq + 1
            return None
    except (OSError, HTTPException, ValueError) as error:
        return None if is_refusal(error) else first_seq


def is_healthy(node: tuple[str, str], retry_times: dict[str, float]) -> bool:
    """Return whether `node` is reachable, ready and up to date. It is not asked before its time in `retry_times`."""
    api_url, token = node
    start = time.monotonic()
    if start < retry_times.get(api_url, start):
        return False
    try:
        request = Request(f"{api_url}/v1/status", None, {"Authorization": f"Bearer {token}"})
        with OPENER.open(request, timeout=SILENCE_TIMEOUT_SECONDS) as response:
            status = json.load(response)
    except (OSError, HTTPException, ValueError):
        # Nodes that hang must not delay each of many gaps.
        retry_times[api_url] = time.monotonic() + (time.monotonic() - start)
        return False
    return bool(status["state"] == "ready" and status["lag_ms"] <= MAX_LAG_MS)


def is_refusal(error: Exception) -> bool:
    """Return whether a retry of the request would fail too."""
    return isinstance(error, HTTPError) and error.code < 500 and not is_deferred(error)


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
