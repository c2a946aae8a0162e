#!/bin/sh
# Measures the reference workload on 8 local processes, without and with churn, and
# prints one name=number line per figure last. docs/benchmark.md describes it.
#
# Usage: bench/run.sh [FLAG...]
#
# Any flag of `churnlog demo` overrides the value below, as in `bench/run.sh --rate 20000`.
# Results of different commits are comparable only while these values stay the same.
set -eu

repository=$(CDPATH='' cd -- "$(dirname -- "$0")/.." && pwd)
CGO_ENABLED=0 go build -C "$repository" -o bin/churnlog ./cmd/churnlog

# /tmp is often a tmpfs, where an fsync costs nothing.
export TMPDIR="${TMPDIR:-/var/tmp}"

exec "$repository/bin/churnlog" demo --figures \
	--nodes 8 --partitions 400 --replicas 5 \
	--rate 10000 --value-size 1KiB --seed 1 \
	--client tuned --producers 16 --readers 3 --backlog-reader \
	--preload 1GB --retention-time 3m \
	--warm-up 5s --duration 20s --rebuilds 8 --removal-grace 1s \
	"$@"
