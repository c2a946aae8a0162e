#!/usr/bin/env bash
# Runs one action of node.sh on every node in a directory, each after a random delay.
#
# Usage: nodes.sh PARENT_DIRECTORY MAX_DELAY_MILLISECONDS ACTION [ARGUMENT...]
set -euo pipefail

parent_directory=${1:?expected PARENT_DIRECTORY} max_delay=${2:?expected MAX_DELAY_MILLISECONDS}
shift 2

process_ids=()
for directory in "$parent_directory"/*/; do
	(sleep "$((SRANDOM % (max_delay + 1)))e-3" && "$(dirname -- "$0")/node.sh" "$directory" "$@") &
	process_ids+=($!)
done
status=0
for process_id in "${process_ids[@]}"; do wait "$process_id" || status=$?; done
exit "$status"
