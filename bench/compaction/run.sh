#!/bin/sh
# Runs the benchmark of compaction on three local nodes, which listen on ports from BASE_PORT on.
#
# Usage: [BASE_PORT=PORT] bench/compaction/run.sh [FLAG...]
set -eu

repository=$(CDPATH='' cd -- "$(dirname -- "$0")/../.." && pwd)
export CGO_ENABLED=0
go build -C "$repository" -o bin/churnlog ./cmd/churnlog
go build -C "$repository" -o bin/churnlog-compaction ./bench/compaction

# /tmp is often a tmpfs, where an fsync costs nothing.
export TMPDIR="${TMPDIR:-/var/tmp}"
base_port=${BASE_PORT:-26500}
"$repository/bin/churnlog" dev --nodes 3 --base-port "$base_port" >/dev/null &
cluster_pid=$!
trap 'kill "$cluster_pid"; wait' EXIT
export CHURNLOG_ADMIN="127.0.0.1:$((base_port + 2))"
# The cluster creates this topic once all nodes have joined.
until "$repository/bin/churnlog" topic describe events >/dev/null 2>&1; do
	kill -0 "$cluster_pid"
	sleep 0.2
done
"$repository/bin/churnlog" status --wait-for balanced >/dev/null
"$repository/bin/churnlog-compaction" --brokers "127.0.0.1:$base_port" \
	--admin "$CHURNLOG_ADMIN,127.0.0.1:$((base_port + 12)),127.0.0.1:$((base_port + 22))" "$@"
