#!/bin/sh
# Runs one share of the reference workload, and prints its JSON report.
#
# Usage: load.sh BROKERS I/N START_TIME [FLAG...]
#
# Any flag of `churnlog bench` overrides the value below. SIGTERM ends the measurement.
# `churnlog` must be in PATH, and a secured cluster needs CHURNLOG_SECRET_FILE.
set -eu

brokers=${1:?expected BROKERS} share=${2:?expected I/N} start_time=${3:?expected START_TIME}
shift 3

# Each status request polls every node, so give --admin to one share only.
unset CHURNLOG_ADMIN

exec churnlog bench --json --brokers "$brokers" --share "$share" --start-at "$start_time" \
	--topic events --partitions 400 --replicas 5 --retention-time 8m \
	--rate 60000 --value-size 1KiB --seed 1 \
	--client tuned --request-timeout 1s --dial-timeout 500ms \
	--producers 16 --readers 3 --backlog-reader --reread \
	--warm-up 10s --duration 1h --timeout 1m \
	"$@"
