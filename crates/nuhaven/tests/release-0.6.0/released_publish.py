#!/usr/bin/env python3
"""Publish standard input as one text message, with retries that cannot duplicate it.

Usage: echo 'Route 9 is closed' | NUHAVEN_TOKEN=... [IDEMPOTENCY_KEY=...] publish.py API_URL [LINK_ID]...
"""

import json
import os
import sys
import time
import uuid
from http.client import HTTPException
from urllib.error import HTTPError
from urllib.parse import urlencode
from urllib.request import ProxyHandler, Request, build_opener

MAX_ATTEMPTS = 30
OPENER = build_opener(ProxyHandler({}))  # A proxy from the environment would receive the token.


def publish_message(api_url: str, token: str, payload: bytes, links: list[str]) -> dict[str, str]:
    """Return the receipt, whose state is "saved" or "pending". The node sends a pending message by itself."""
    url = f"{api_url}/v1/messages?{urlencode([('link', link) for link in links])}"
    key = os.environ.get("IDEMPOTENCY_KEY") or str(uuid.uuid4())
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "text/plain", "Idempotency-Key": key}
    outcome = "not published"
    for _ in range(MAX_ATTEMPTS):
        try:
            with OPENER.open(Request(url, payload, headers), timeout=20) as response:
                receipt = dict(json.load(response))
            if receipt["state"] == "failed":
                sys.exit(f"failed: {receipt['error']['detail']!r}")
            return receipt
        except (OSError, HTTPException) as error:
            if isinstance(error, HTTPError) and error.code < 500 and error.code != 429:
                sys.exit(f"{outcome}: {json.load(error)['detail']!r}")
            outcome = f"an earlier attempt may have published the message, so retry with IDEMPOTENCY_KEY={key}"
            print(f"retrying: {error!r}", file=sys.stderr)
            time.sleep(1)
    sys.exit(f"no confirmation after {MAX_ATTEMPTS} attempts; {outcome}")


if __name__ == "__main__":
    if len(sys.argv) < 2 or "NUHAVEN_TOKEN" not in os.environ:
        sys.exit(__doc__)
    print(json.dumps(publish_message(sys.argv[1], os.environ["NUHAVEN_TOKEN"], sys.stdin.buffer.read(), sys.argv[2:])))
