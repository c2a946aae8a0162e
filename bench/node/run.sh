#!/bin/sh
# Builds churnlog and the benchmark of a saturated node, and runs it. docs/benchmark.md describes it.
#
# Usage: bench/node/run.sh [FLAG...]
set -eu

repository=$(CDPATH='' cd -- "$(dirname -- "$0")/../.." && pwd)
export CGO_ENABLED=0
go build -C "$repository" -o bin/churnlog ./cmd/churnlog
go build -C "$repository" -o bin/churnlog-node ./bench/node
case "$*" in
*--system?kafka*) "$repository/bench/cluster/kafka/install.sh" "$repository/bin/kafka" ;;
esac

exec "$repository/bin/churnlog-node" --churnlog "$repository/bin/churnlog" --kafka-libs "$repository/bin/kafka/libs" "$@"
