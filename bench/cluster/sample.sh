#!/usr/bin/env bash
# Prints the resource usage of this Linux machine and of one node as CSV, until it is killed.
#
# Usage: sample.sh INTERVAL_SECONDS [DIRECTORY]
#
# DIRECTORY is that of node.sh. The machine's columns are cumulative, with ticks in units of 1/`getconf CLK_TCK` s.
# The node's columns are empty while it is not running.
set -uo pipefail

interval_seconds=${1:?expected INTERVAL_SECONDS} directory=${2:-}

sample_machine() {
	awk -v time="$EPOCHREALTIME" '
		$1 == "cpu" { busy = $2 + $3 + $4 + $7 + $8; idle = $5 + $6; steal = $9 }
		$1 == "ctxt" { switches = $2 }
		$1 == "Tcp:" { segments = $12 }
		FILENAME == "/proc/diskstats" && $3 ~ /^(x?[sv]d[a-z]+|nvme[0-9]+n[0-9]+)$/ { writes += $8 }
		END { printf "%s,%.0f,%.0f,%.0f,%.0f,%.0f,%.0f,", time, busy, idle, steal, switches, segments, writes }
	' /proc/stat /proc/net/snmp /proc/diskstats
}

sample_node() {
	local pid fields
	read -r pid <"$directory/pid" && read -ra fields <"/proc/$pid/stat" || return
	printf '%s,' "$pid" $((fields[13] + fields[14])) $((fields[23] * page_bytes)) "$(find "/proc/$pid/fd" -lname 'socket:*' | wc -l)"
	echo "$(du -sB1 "$directory/data/" | cut -f1)"
}

page_bytes=$(getconf PAGESIZE)
echo time,busy_ticks,idle_ticks,steal_ticks,context_switches,sent_tcp_segments,disk_writes,pid,node_ticks,resident_bytes,socket_count,data_bytes
while true; do
	sample_machine
	sample_node 2>/dev/null || echo ,,,,
	sleep "$interval_seconds" || exit
done
