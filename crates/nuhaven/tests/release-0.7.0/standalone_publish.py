#!/usr/bin/env python3
"""Publish standard input as one text message, with retries that cannot duplicate it.

Usage: echo 'Route 9 is closed' | NUHAVEN_TOKEN=... publish.py API_URL [LINK_ID]...

To repeat a run whose outcome is unknown, set IDEMPOTENCY_KEY and FIRST_ATTEMPT as it has printed them.
"""

import json
import os
import re
import sys
import time
import uuid
from http.client import HTTPException
from urllib.error import HTTPError
from urllib.parse import urlencode
from urllib.request import ProxyHandler, Request, build_opener

MAX_ATTEMPTS = 30
SAFE_URL = re.compile(r"https://.*|http://(localhost|127(\.\d+){3}|\[::1\])(:\d+)?(/.*)?")
OPENER = build_opener(ProxyHandler({}))  # A proxy from the environment would receive the token.


def publish_message(api_url: str, token: str, payload: bytes, links: list[str]) -> dict[str, str]:
    """Return the receipt, whose state is "saved" or "pending". The node sends a pending message by itself."""
    key = os.environ.get("IDEMPOTENCY_KEY") or str(uuid.uuid4())
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "text/plain", "Idempotency-Key": key}
    first_attempt = os.environ.get("FIRST_ATTEMPT")
    outcome = "not published"
    for _ in range(MAX_ATTEMPTS):
        # A node that may have forgotten the key since the first attempt then answers `outcome_unknown`.
        query = urlencode({"link": links, "first_attempt": [first_attempt] if first_attempt else []}, doseq=True)
        first_attempt = first_attempt or time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
        try:
            with OPENER.open(Request(f"{api_url}/v1/messages?{query}", payload, headers), timeout=20) as response:
                receipt = dict(json.load(response))
            if receipt["state"] == "failed":
                sys.exit(f"failed: {receipt['error']['detail']!r}")
            return receipt
        except (OSError, HTTPException) as error:
            if isinstance(error, HTTPError) and error.code < 500 and error.code != 429:
                sys.exit(f"{outcome}: {json.load(error)['detail']!r}")
            variables = f"IDEMPOTENCY_KEY={key} FIRST_ATTEMPT={first_attempt}"
            outcome = f"an earlier attempt may have published the message, so retry with {variables}"
            print(f"retrying: {error!r}", file=sys.stderr)
            time.sleep(1)
    sys.exit(f"no confirmation after {MAX_ATTEMPTS} attempts; {outcome}")


if __name__ == "__main__":
    if len(sys.argv) < 2 or "NUHAVEN_TOKEN" not in os.environ:
        sys.exit(__doc__)
    if not SAFE_URL.fullmatch(sys.argv[1]):
        sys.exit("API_URL must use https:// unless it is a loopback address, or the token would travel unencrypted")
    print(json.dumps(publish_message(sys.argv[1], os.environ["NUHAVEN_TOKEN"], sys.stdin.buffer.read(), sys.argv[2:])))
