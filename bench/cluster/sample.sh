#!/usr/bin/env bash
# Prints the resource usage of this Linux machine and of one node as CSV, until it is killed.
#
# Usage: sample.sh INTERVAL_SECONDS [DIRECTORY]
#
# DIRECTORY is that of node.sh. Ticks are cumulative, in units of 1/`getconf CLK_TCK` s.
# The node's columns are empty while it is not running.
set -uo pipefail

interval_seconds=${1:?expected INTERVAL_SECONDS} directory=${2:-}

sample_machine() {
	local user nice system idle iowait irq softirq steal
	read -r _ user nice system idle iowait irq softirq steal _ </proc/stat
	printf '%s,' "$EPOCHREALTIME" $((user + nice + system + irq + softirq)) $((idle + iowait)) "$steal"
}

sample_node() {
	local pid fields
	read -r pid <"$directory/pid" && read -ra fields <"/proc/$pid/stat" || return
	printf '%s,' "$pid" $((fields[13] + fields[14])) $((fields[23] * page_bytes)) "$(find "/proc/$pid/fd" -lname 'socket:*' | wc -l)"
	echo "$(du -sB1 "$directory/data/" | cut -f1)"
}

page_bytes=$(getconf PAGESIZE)
echo time,busy_ticks,idle_ticks,steal_ticks,pid,node_ticks,resident_bytes,socket_count,data_bytes
while true; do
	sample_machine
	sample_node 2>/dev/null || echo ,,,,
	sleep "$interval_seconds" || exit
done
