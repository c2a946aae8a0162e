#!/bin/sh
# Measures the reference workload on 8 local processes, without and with churn, and
# prints one name=number line per figure last. docs/benchmark.md describes it.
#
# Usage: bench/run.sh [FLAG...]
#
# Any flag of `churnlog demo` overrides the value below, as in `bench/run.sh --rate 20000`.
# `--tables full` or `--tables compact` ends the output with the tables of where the time went.
# Results of different commits are comparable only while these values stay the same.
set -eu

repository=$(CDPATH='' cd -- "$(dirname -- "$0")/.." && pwd)
CGO_ENABLED=0 go build -C "$repository" -o bin/churnlog ./cmd/churnlog

# /tmp is often a tmpfs, where an fsync costs nothing.
export TMPDIR="${TMPDIR:-/var/tmp}"

# The tables compare the run with the limits of this machine, which a short roofline measures.
case " $* " in
*" --tables"*)
	limits=$(go run -C "$repository" ./bench/roofline -directory "$TMPDIR" -duration 300ms | awk -F= '
		$1 == "limit_append_p50_us" { append = $2 }
		$1 == "one_stream_mb_per_s" { stream = $2 }
		$1 ~ /_write_mb_per_s$/ && $2 > disk { disk = $2 }
		END { if (append) printf "--append-limit=%dus --copy-limit=%dMB", append, stream < disk ? stream : disk }')
	# shellcheck disable=SC2086 # two flags, or none
	set -- $limits "$@"
	;;
esac

exec "$repository/bin/churnlog" demo --figures \
	--nodes 8 --partitions 400 --replicas 5 \
	--rate 10000 --value-size 1KiB --seed 1 \
	--client tuned --producers 16 --readers 3 --backlog-reader \
	--preload 1GB --retention-time 3m \
	--warm-up 5s --duration 20s --rebuilds 8 --removal-grace 1s \
	"$@"
