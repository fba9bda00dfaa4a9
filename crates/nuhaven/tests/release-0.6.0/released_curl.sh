#!/bin/sh
# Publishes an update and a reply that cites it, then prints the reply's delivery record and payload.
# Usage: NUHAVEN_TOKEN=... curl.sh http://127.0.0.1:7001
set -eu
api_url=${1:?pass the API URL of a node}
: "${NUHAVEN_TOKEN:?set it to a token with the read and publish scopes}"

# The header goes through standard input, which keeps the token out of the process list.
send_request() {
    printf 'Authorization: Bearer %s' "$NUHAVEN_TOKEN" |
        curl --noproxy '*' --silent --show-error --fail-with-body -H @- "$@"
}

receipt=$(send_request "$api_url/v1/messages" -H 'Content-Type: text/plain' --data-binary 'Route 9 is closed')
id=$(printf '%s' "$receipt" | sed -E 's/.*"id":"([0-9a-f]{64})".*/\1/')

receipt=$(send_request "$api_url/v1/messages?link=$id" -H 'Content-Type: text/plain' --data-binary 'Use Route 12')
reply_id=$(printf '%s' "$receipt" | sed -E 's/.*"id":"([0-9a-f]{64})".*/\1/')

send_request "$api_url/v1/messages/$reply_id" --write-out '\n'
send_request "$api_url/v1/messages/$reply_id/payload" --write-out '\n'

# To follow all deliveries: send_request --no-buffer "$api_url/v1/deliveries?follow=true"
