#!/usr/bin/env bash
# Measures rebuilds and append latency at one append rate and several retained sizes, with and without
# remote storage on a local S3 server, and prints one row per run last. journal/remote-storage.md has results.
#
# Usage: bench/remote/run.sh [MODE:SIZE...] [-- FLAG...]
#
# MODE is local or remote, and SIZE is what each node retains at the start. The default runs both modes
# with 150MB and 1500MB, for 3 minutes. Any flag of `churnlog demo` overrides the value below.
# The nodes use TMPDIR (/var/tmp), and the store STORE_DIRECTORY (/dev/shm), which stands for another
# machine's disk. They use the ports from BASE_PORT (7000) to 200 above. Needs micromamba, once.
set -euo pipefail

repository=$(CDPATH='' cd -- "$(dirname -- "$0")/../.." && pwd)
make --silent -C "$repository" build install-s3
runs=()
while (($# > 0)) && [[ $1 != -- ]]; do runs+=("$1") && shift; done
((${#runs[@]} > 0)) || runs=(local:150MB remote:150MB local:1500MB remote:1500MB)
flags=("${@:2}") base_port=${BASE_PORT:-7000} store_script=$repository/bench/cluster/store.sh
directory=$(mktemp -d -p "${STORE_DIRECTORY:-/dev/shm}")
export TMPDIR=${TMPDIR:-/var/tmp} PATH=$repository/bin:$repository/bin/s3/weed/bin:$PATH

clean_up() {
	if [[ -d $directory/store ]]; then "$store_script" stop "$directory/store"; fi
	rm -r -- "$directory"
}
trap clean_up EXIT

churnlog secret generate "$directory/secret" >/dev/null
if [[ " ${runs[*]}" == *" remote:"* ]]; then
	CHURNLOG_SECRET_FILE=$directory/secret BIND_ADDRESS=127.0.0.1 "$store_script" start "$directory/store" 0 127.0.0.1 $((base_port + 190)) 12
	CHURNLOG_SECRET_FILE=$directory/secret "$store_script" credentials "$directory/credentials"
fi

columns=(node_median_bytes drain_median_s drain_max_s refill_max_s steady_append_p50_ms steady_append_p999_ms churn_append_p999_ms
	store_writes_per_gb store_reads_per_gb store_sent_mb_per_gb store_received_mb_per_gb)
for index in "${!runs[@]}"; do
	case ${runs[index]} in
	local:*) mode_flags=() ;;
	remote:*) mode_flags=(--local-retention-time 5s --store "s3://churnlog/$index" --region us-east-1
		--endpoint "http://127.0.0.1:$((base_port + 190))" --remote-credentials-file "$directory/credentials") ;;
	*) echo "run.sh: \"${runs[index]}\" is no MODE:SIZE, expected local or remote as MODE" >&2 && exit 2 ;;
	esac
	# Each node has 15 replicas, as with 400 partitions on 120 nodes. The long warm-up lets the first segments become due.
	churnlog demo --figures --base-port "$base_port" --nodes 8 --partitions 24 --replicas 5 \
		--rate 10000 --value-size 1KiB --seed 1 --client tuned --producers 16 --readers 3 \
		--preload "${runs[index]#*:}" --warm-up 6s --duration 12s --rebuilds 2 --wait-balanced \
		"${mode_flags[@]}" "${flags[@]}" | tee "$directory/output"
	row=${runs[index]}
	for column in "${columns[@]}"; do row+=" $(sed -n "s/^$column=//p" "$directory/output" | grep . || echo -)"; done
	echo "$row" >>"$directory/rows"
done
echo "run ${columns[*]}"
cat "$directory/rows"
