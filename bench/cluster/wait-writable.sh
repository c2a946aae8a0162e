#!/usr/bin/env bash
# Appends one record to every partition, and prints the Unix time of the last acknowledgement.
#
# Usage: wait-writable.sh BROKERS TOPIC PARTITION_COUNT
#
# `churnlog` must be in PATH, and a secured cluster needs CHURNLOG_SECRET_FILE.
set -euo pipefail

brokers=${1:?expected BROKERS} topic=${2:?expected TOPIC} partition_count=${3:?expected PARTITION_COUNT}

seq --format '{"partition": %.0f, "value": "probe"}' 0 $((partition_count - 1)) |
	churnlog append "$topic" --brokers "$brokers" --json --max-batch-bytes 1MiB --timeout 2m
echo "$EPOCHREALTIME"
