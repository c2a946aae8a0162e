#!/bin/bash
# Measures a quiet user alone, beside a user who overloads the cluster with appends, and beside one who does so
# with reads. It prints one name=number line per figure last. Needs jq, curl and taskset, and about a minute.
#
# Usage: bench/tenants.sh [BINARY]
set -euo pipefail

: "${NODE_CORES:=0-3}" "${QUIET_CORES:=4}" "${NOISY_CORES:=5-$(($(nproc) - 1))}" "${BASE_PORT:=19092}" "${SECONDS_PER_PHASE:=12}"
# NOISY_USER=quiet measures two topics of one user.
: "${NOISY_USER:=noisy}" "${APPEND_RATE:=1000000}" "${READER_COUNT:=100}"
binary=$(realpath "${1:-bin/churnlog}")
directory=$(mktemp -d -p "${TMPDIR:-/var/tmp}")
trap 'kill $(jobs -p) 2> /dev/null || true; wait; rm -rf "$directory"' EXIT

list_addresses() { for index in 0 1 2 3; do echo "127.0.0.1:$((BASE_PORT + 10 * index + $1))"; done | paste -sd,; }
run_admin() { "$binary" "$@" --admin "$(list_addresses 2)" --secret-file "$directory/secret"; }
count_bytes() {
	for address in $(list_addresses 2 | tr , ' '); do
		curl -s --cacert "$directory/ca.pem" -u "quiet:$password" "https://$address/metrics"
	done | awk -v name="churnlog_kafka_$1_bytes_total" '$1 == name { sum += $2 } END { printf "%.0f", sum }'
}

"$binary" secret generate "$directory/secret" > /dev/null 2>&1
"$binary" secret export-ca "$directory/secret" > "$directory/ca.pem"
taskset -c "$NODE_CORES" "$binary" dev --nodes 4 --base-port "$BASE_PORT" --data-dir "$directory/data" --secret-file "$directory/secret" > "$directory/log" 2>&1 &
until run_admin topic describe events > /dev/null 2>&1; do kill -0 $!; sleep 0.2; done
password=$RANDOM$RANDOM$RANDOM-benchmark
for user in quiet noisy; do echo "$password" | run_admin user create $user --role write --new-password-file - > /dev/null 2>&1; done
for topic in quiet noisy; do run_admin topic create $topic --partitions 12 --retention-bytes 16MiB --segment-bytes 16MiB > /dev/null; done
echo "$password" > "$directory/password"
client_flags=(--password-file "$directory/password" --brokers "$(list_addresses 0)" --ca-file "$directory/ca.pem" --client default --partitions 12)

# measure_phase NAME COUNTER [FLAG...] runs the noisy user with the flags, if there are any.
measure_phase() {
	local name=$1 counter=$2
	shift 2
	if (($#)); then
		taskset -c "$NOISY_CORES" "$binary" bench "${client_flags[@]}" --user "$NOISY_USER" --topic noisy --compression none --duration 10m "$@" > /dev/null 2>&1 &
	fi
	local start_bytes start_time=$EPOCHREALTIME
	start_bytes=$(count_bytes "$counter")
	taskset -c "$QUIET_CORES" "$binary" bench "${client_flags[@]}" --user quiet --topic quiet --rate 400 --producers 1 --readers 1 \
		--warm-up 3s --duration "${SECONDS_PER_PHASE}s" --json > "$directory/$name.json" 2> /dev/null
	awk "BEGIN { printf \"${name}_mb_per_s=%d\n\", ($(count_bytes "$counter") - $start_bytes) / ($EPOCHREALTIME - $start_time) / 1e6 }"
	if (($#)); then
		kill -KILL $!
		wait $! 2> /dev/null || true
		sleep 2
	fi
	jq -r --arg name "$name" '{append: .append_latency, reader: .append_to_reader_latency} | to_entries[] |
		"\($name)_\(.key)_p50_ms=\(.value.p50_us / 1000)", "\($name)_\(.key)_p99_ms=\(.value.p99_us / 1000)"' "$directory/$name.json"
}

measure_phase alone produced
measure_phase beside_appends produced --rate "$APPEND_RATE" --producers 40 --readers 0 --skip-hot-keys 60
measure_phase beside_reads fetched --rate 30000 --producers 4 --readers "$READER_COUNT" --skip-hot-keys 60
