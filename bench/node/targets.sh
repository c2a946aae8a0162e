#!/bin/sh
# Measures the rates of saturated nodes and of one distant leader, in about 60 s on 32 cores. It prints one line per run.
#
# Usage: bench/node/targets.sh [CHURNLOG]
#
# CHURNLOG is the binary of the nodes, such as that of an earlier release. The clients are always of this tree.
# BASE_PORT is the first port.
set -eu

repository=$(CDPATH='' cd -- "$(dirname -- "$0")/../.." && pwd)
export CGO_ENABLED=0
go build -C "$repository" -o bin/churnlog ./cmd/churnlog
go build -C "$repository" -o bin/churnlog-node ./bench/node
server=${1:-$repository/bin/churnlog}
base_port=${BASE_PORT:-19092}
# /tmp is often a tmpfs, where an fsync costs nothing.
export TMPDIR="${TMPDIR:-/var/tmp}"

# Usage: measure_saturation LABEL FLAG...
measure_saturation() {
	label=$1
	shift
	tables=$("$repository/bin/churnlog-node" --churnlog "$server" --base-port "$base_port" --duration 2s --warm-up 0 "$@")
	echo "$tables" | awk -v label="$label" '
		$1 == "workload" { table++; next }
		table == 1 { cores[$1] = $5 }
		table == 2 { printf "%s %s: MB/s=%s batches/s=%s p50_ms=%s p99_ms=%s replay_MB/s=%s cores=%s\n", label, $1, $8, $7, $2, $3, $4, cores[$1] }'
}

measure_saturation "1 node" --workloads requests,batches,bytes,hot --warm-up 500ms
measure_saturation "3 nodes" --nodes 3 --tls --workloads bytes
measure_saturation "3 nodes, disk" --nodes 3 --tls --workloads bytes --dir "$TMPDIR" --duration 4s
measure_saturation "30 ms" --nodes 3 --tls --workloads bytes --round-trip 30ms --partitions 1 --connections 96 --duration 4s --partition-fetch-bytes 50000000
