#!/bin/sh
# Measures the append latency of 400 and of 10,000 partitions at 40 MB/s on three nodes, in about 90 s. It needs jq and curl.
#
# Usage: bench/node/partitions.sh [CHURNLOG [FLAG...]]
#
# CHURNLOG is the binary of the nodes, such as that of an earlier release. The flags override those of `churnlog bench`.
# BASE_PORT is the first port.
set -eu

repository=$(CDPATH='' cd -- "$(dirname -- "$0")/../.." && pwd)
CGO_ENABLED=0 go build -C "$repository" -o bin/churnlog ./cmd/churnlog
server=${1:-$repository/bin/churnlog}
[ $# -eq 0 ] || shift
base_port=${BASE_PORT:-19092}
# /tmp is often a tmpfs, where an fsync costs nothing.
export TMPDIR="${TMPDIR:-/var/tmp}"

# Usage: measure_latency PARTITION_COUNT FLAG...
measure_latency() (
	pipe=$(mktemp -u)
	mkfifo "$pipe"
	"$server" dev --nodes 3 --base-port "$base_port" >"$pipe" &
	trap 'kill $!; wait; rm "$pipe"' EXIT
	exec 3<"$pipe"
	read -r _ <&3 # its first output follows the start of all nodes
	report=$("$repository/bin/churnlog" bench --brokers "127.0.0.1:$base_port" --replicas 3 --rate 40000 --client default --json --partitions "$@")
	printf '%s' "$report" | jq -r --arg partitions "$1" '
		def format: [.p50_us, .p99_us, .p999_us] | map(. / 100 | round / 10) | join("/");
		"\($partitions) partitions, p50/p99/p99.9 in ms: append \(.append_latency | format), reader \(.append_to_reader_latency | format), send lag \(.send_lag | format)",
		"  p99 of each second: \([.timeline[].p99_us / 1000 | round] | join(" "))"'
	# The client's own time grows with the partitions too, so this shows the part of the second node.
	curl -fsS "127.0.0.1:$((base_port + 12))/metrics" | awk -F '[" ]' '
		/^churnlog_kafka_produce_duration_seconds_bucket/ { counts[$2] = $NF }
		/^churnlog_kafka_produce_duration_seconds_sum/ { sum = $NF }
		/^process_cpu_seconds_total/ { cpu = $NF }
		END {
			printf "  node, with the warm-up: %.0f CPU s, Produce mean %.1f ms, %% above", cpu, 1000 * sum / counts["+Inf"]
			for (ms = 4; ms <= 128; ms *= 2) printf " %d ms: %.2f", ms, 100 * (1 - counts[ms / 1000] / counts["+Inf"])
			print ""
		}'
)

measure_latency 400 --warm-up 4s --duration 15s "$@"
# The first checkpoints of so many partitions start after about 25 s.
measure_latency 10000 --warm-up 10s --duration 45s "$@"
