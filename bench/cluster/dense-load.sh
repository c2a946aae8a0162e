#!/bin/sh
# Runs one share of the dense workload, and prints its JSON report: 1 GB/s from 9,000 default producers
# to 2,000 topics of 25 partitions x 3, which 1,000 consumer groups read three times.
#
# Usage: dense-load.sh BROKERS I/N START_TIME [FLAG...]
#
# A producer connects to about 18 of 30 nodes and a consumer to all, so a share needs 200,000 / N descriptors.
# The first call creates the topics. Allow a minute until START_TIME for that, and 10 s otherwise.
set -eu

brokers=${1:?expected BROKERS} share=${2:?expected I/N} start_time=${3:?expected START_TIME}
shift 3
unset CHURNLOG_ADMIN

exec churnlog bench --json --brokers "$brokers" --share "$share" --start-at "$start_time" \
	--topic dense --topics 2000 --partitions 25 --replicas 3 --retention-time 4m \
	--rate 1000000 --value-size 1KiB --seed 1 --client default \
	--producers 9000 --topics-per-producer 1 --readers 3 --topics-per-group 6 \
	--warm-up 30s --duration 1h --timeout 2m \
	"$@"
