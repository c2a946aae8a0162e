#!/usr/bin/env bash
# Measures the control plane of a balanced cluster without load, and prints one JSON line per phase.
#
# Usage: growth.sh TOPIC PARTITION_COUNT NODE
#
# It creates TOPIC with 5 replicas, and drains and refills the node named NODE. `churnlog` and
# `growth` must be in PATH, CHURNLOG_ADMIN must be set, and a secured cluster needs CHURNLOG_SECRET_FILE.
set -euo pipefail

topic=${1:?expected TOPIC} partition_count=${2:?expected PARTITION_COUNT} node=${3:?expected NODE}

# Unused links close within 8 s.
wait_until_idle() {
	churnlog status --wait-for balanced --timeout 2m >/dev/null
	sleep 8
}

growth measure create -- churnlog topic create "$topic" --partitions "$partition_count" --replicas 5 --timeout 2m
wait_until_idle
growth measure idle --duration 15s
for minutes in 10 9 8; do
	growth measure change --duration 1s -- churnlog topic alter "$topic" --retention-time "${minutes}m"
done
# Polling for the end of a drain would cost more than the drain.
growth measure drain --duration 10s -- churnlog node drain "$node"
churnlog node drain "$node" --wait --timeout 3s >&2
growth measure refill --duration 10s -- churnlog node undrain "$node"
growth measure status -- churnlog status --wait-for balanced --timeout 3s 2>/dev/null
growth measure refresh -- growth refresh "$topic"
