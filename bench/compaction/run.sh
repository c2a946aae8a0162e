#!/bin/sh
# Runs the benchmark of compaction on three local nodes, which listen on ports from BASE_PORT on.
#
# Usage: [BASE_PORT=PORT] [SYSTEM=churnlog|kafka|kafka-durable] bench/compaction/run.sh [FLAG...]
#
# Kafka needs Maven and Java 17.
set -eu

repository=$(CDPATH='' cd -- "$(dirname -- "$0")/../.." && pwd)
export CGO_ENABLED=0
go build -C "$repository" -o bin/churnlog ./cmd/churnlog
go build -C "$repository" -o bin/churnlog-compaction ./bench/compaction

# /tmp is often a tmpfs, where an fsync costs nothing.
export TMPDIR="${TMPDIR:-/var/tmp}"
base_port=${BASE_PORT:-26500}
directory=$(mktemp -d)
server_pids=
# shellcheck disable=SC2086 # one argument per process
trap '[ -z "$server_pids" ] || kill $server_pids; wait; rm -r "$directory"' EXIT

# list_addresses PORT_OFFSET
list_addresses() { echo "127.0.0.1:$((base_port + $1)),127.0.0.1:$((base_port + $1 + 10)),127.0.0.1:$((base_port + $1 + 20))"; }

start_churnlog() {
	"$repository/bin/churnlog" dev --nodes 3 --base-port "$base_port" >/dev/null &
	server_pids=$!
	CHURNLOG_ADMIN=$(list_addresses 2)
	export CHURNLOG_ADMIN
	# The cluster creates this topic once all nodes have joined.
	until "$repository/bin/churnlog" topic describe events >/dev/null 2>&1; do
		kill -0 "$server_pids"
		sleep 0.2
	done
	"$repository/bin/churnlog" status --wait-for balanced >/dev/null
}

# start_kafka IS_DURABLE. An idle cleaner would otherwise look for work only every 15 s.
start_kafka() {
	"$repository/bench/cluster/kafka/install.sh" "$repository/bin/kafka"
	for index in 0 1 2; do
		port=$((base_port + 10 * index))
		"$repository/bin/kafka/apache-kafka" serve --node-id "$index" --controllers "0@127.0.0.1:$((base_port + 2))" --durable="$1" --heap 1g \
			--data-dir "$directory/data-$index" --runtime-dir "$directory/runtime-$index" \
			--kafka-listen "127.0.0.1:$port" --kafka-advertise "127.0.0.1:$port" \
			--peer-listen "127.0.0.1:$((port + 1))" --peer-advertise "127.0.0.1:$((port + 1))" \
			--admin-listen "127.0.0.1:$((port + 2))" --admin-advertise "127.0.0.1:$((port + 2))" \
			--property min.insync.replicas=2 --property log.cleaner.backoff.ms=100 >"$directory/log-$index" 2>&1 &
		server_pids="$server_pids $!"
	done
	"$repository/bin/kafka/apache-kafka" wait --brokers "$(list_addresses 0)" --timeout 2m
}

case ${SYSTEM:-churnlog} in
churnlog)
	start_churnlog
	set -- --admin "$CHURNLOG_ADMIN" "$@"
	;;
kafka) start_kafka false ;;
kafka-durable) start_kafka true ;;
*) echo "run.sh: SYSTEM is \"$SYSTEM\", expected churnlog, kafka or kafka-durable" >&2 && exit 2 ;;
esac
"$repository/bin/churnlog-compaction" --brokers "$(list_addresses 0)" "$@"
