#!/usr/bin/env bash
# Usage: check-binary.sh BINARY [PREVIOUS_BINARY]
# Runs a test network outside the checkout with PREVIOUS_BINARY (default: BINARY), kills it with a pending message, and
# checks that BINARY continues it with all its data. It uses 10 loopback ports from BASE_PORT (default: 7900) up.
set -euo pipefail
binary=$(realpath "${1:?usage: check-binary.sh BINARY [PREVIOUS_BINARY]}")
current_binary=$(realpath "${2:-$binary}")
work_directory=$(mktemp -d)
trap 'jobs -pr | xargs -r kill; wait; rm -rf "$work_directory"' EXIT
trap 'echo "line $LINENO failed: $BASH_COMMAND" >&2' ERR
cd "$work_directory"

start_testnet() {
    rm -f summary.json
    "$current_binary" testnet --json --nodes 5 --base-port "${BASE_PORT:-7900}" > summary.json &
    supervisor_pid=$!
    local deadline=$((SECONDS + 60))
    until [[ -s summary.json ]]; do
        kill -0 "$supervisor_pid"
        ((SECONDS < deadline))
        sleep 0.1
    done
    mapfile -t node_pids < <(grep -oP '"pid":\K\d+' summary.json)
}

# Usage: run_client NODE_INDEX ARGUMENT...
run_client() {
    timeout 60 "$current_binary" "${@:2}" --config "testnet/node-000$1/nuhaven.toml"
}

extract_ids() {
    grep -oP '"id":"\K\w+' | xargs
}

# Usage: list_ids NODE_INDEX OPTION...
list_ids() {
    run_client "$1" subscribe --json "${@:2}" | extract_ids
}

start_testnet
head -c 65536 /dev/urandom > map.bin
first_id=$(echo "Route 9 is closed" | run_client 0 publish --idempotency-key first)
[[ $(list_ids 1 --limit 1 --checkpoint checkpoint.json) == "$first_id" ]]
cursor=$(run_client 1 subscribe --json --limit 1 | grep -oP '"cursor":"\K[^"]+')
reply_id=$(run_client 1 publish map.bin --link "$first_id")
[[ $(list_ids 0 --limit 2) == "$first_id $reply_id" ]]

# Two of five nodes are no quorum.
kill -KILL "${node_pids[@]:2}"
receipt=$(echo "Shelter 4 is full" | run_client 0 publish --json --timeout-ms 500 --link "$reply_id")
[[ $receipt == *'"state":"pending"'* ]]
pending_id=$(extract_ids <<< "$receipt")
kill -KILL "${node_pids[@]:0:2}"
kill "$supervisor_pid"
wait "$supervisor_pid"

current_binary=$binary
for index in {0..4}; do
    run_client "$index" config check > /dev/null
    "$binary" storage verify "testnet/node-000$index/data" > /dev/null
done
start_testnet
[[ $(echo "Route 9 is closed" | run_client 0 publish --idempotency-key first) == "$first_id" ]]
last_id=$(echo "Route 9 is open" | run_client 0 publish)
for index in {0..4}; do
    [[ $(list_ids "$index" --limit 4) == "$first_id $reply_id $pending_id $last_id" ]]
    run_client "$index" get "$reply_id" --payload | cmp - map.bin
done
api=$(grep -oP '"api":"\K[^"]+' summary.json | sed -n 2p)
token=$(< testnet/node-0001/read.token)
records=$(curl --silent --fail --noproxy '*' --oauth2-bearer "$token" "$api/v1/deliveries?after=$cursor")
[[ $(extract_ids <<< "$records") == "$reply_id $pending_id $last_id" ]]
[[ $(list_ids 4 --no-follow --checkpoint checkpoint.json) == "$reply_id $pending_id $last_id" ]]
echo "$("$binary" --version) passed"
