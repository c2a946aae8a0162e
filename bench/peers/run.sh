#!/bin/sh
# Builds churnlog and the comparison with Apache Kafka, and runs it.
# docs/benchmark.md describes it.
#
# Usage: bench/peers/run.sh [FLAG...]
set -eu

repository=$(CDPATH='' cd -- "$(dirname -- "$0")/../.." && pwd)
export CGO_ENABLED=0
go build -C "$repository" -o bin/churnlog ./cmd/churnlog
go build -C "$repository" -o bin/churnlog-peers ./bench/peers
"$repository/bench/cluster/kafka/install.sh" "$repository/bin/kafka"

exec "$repository/bin/churnlog-peers" --churnlog "$repository/bin/churnlog" --kafka-libs "$repository/bin/kafka/libs" "$@"
