#!/usr/bin/env python3
"""Print each verified update once, also across restarts. Usage: subscribe.py ROSTER_FILE (API_URL TOKEN_FILE)..."""

import sys

from nuhaven import Client, Delivery, Subscription

roster_file, urls, token_files = sys.argv[1], sys.argv[2::2], sys.argv[3::2]
clients = [Client(url, token_file=file, roster_file=roster_file) for url, file in zip(urls, token_files, strict=True)]
with Subscription(clients, checkpoint_file="subscribe.checkpoint") as subscription:
    for record in subscription:
        # repr() escapes terminal control characters in text from other members.
        print(repr((record.sender, record.text) if isinstance(record, Delivery) else record), flush=True)
