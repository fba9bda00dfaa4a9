#!/usr/bin/env python3
"""Publish each line of standard input once, in order. Usage: NUHAVEN_TOKEN=... publish.py API_URL"""

import sys

from nuhaven import Client

for receipt in Client(sys.argv[1]).publish_batch(line.removesuffix("\n") for line in sys.stdin):
    print(receipt.id, receipt.state)
