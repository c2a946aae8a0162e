#!/usr/bin/env bash
# Runs this machine's part of bench/floor. Run it on all machines at once, with the arguments of compare.sh.
#
# Usage: floor.sh INDEX SERVERS CLIENTS PORT OUTPUT_FILE START_TIME SECONDS [FLAG...]
#
# Each FLAG goes to `floor`, which must be in PATH. Clients start at the Unix time START_TIME, and write each latency
# in microseconds to OUTPUT_FILE. Servers keep their log file in $TMPDIR, by default /var/tmp.
set -euo pipefail

(($# >= 7)) || { echo "floor.sh: expected INDEX SERVERS CLIENTS PORT OUTPUT_FILE START_TIME SECONDS [FLAG...]" >&2 && exit 1; }
index=$1 base_port=$4 output_file=$5 start_time=$6 seconds=$7
IFS=, read -ra servers <<<"$2"
IFS=, read -ra clients <<<"$3"
addresses=$(for server_index in "${!servers[@]}"; do echo "${servers[server_index]}:$((base_port + server_index))"; done | paste -sd,)
((start_time > EPOCHSECONDS)) || { echo "floor.sh: START_TIME $start_time has passed" >&2 && exit 1; }

if ((index < ${#servers[@]})); then
	directory=$(mktemp -d -p "${TMPDIR:-/var/tmp}")
	trap 'rm -r "$directory"' EXIT
	# A server runs until it is stopped, which timeout reports with status 124.
	timeout $((start_time + seconds + 5 - EPOCHSECONDS)) floor -servers "$addresses" -index "$index" -directory "$directory" "${@:8}" || (($? == 124))
else
	sleep $((start_time - EPOCHSECONDS))
	floor -servers "$addresses" -index $((index - ${#servers[@]})) -clients ${#clients[@]} -duration "${seconds}s" -latencies "$output_file" "${@:8}"
fi
