#!/usr/bin/env bash
# Operates one Apache Kafka broker or controller on this Linux machine.
#
# Usage: broker.sh DIRECTORY ACTION [ARGUMENT...]
#
# The actions are those of node.sh, with these differences:
#
#   create HOST PORT FLAG...  Stores the flags of `apache-kafka serve`, which include --node-id=ID and
#                             --controllers. PORT + 1 is for replication, and PORT + 2 for a controller.
#   remove [FLAG...]          Reassigns the broker's replicas, stops it and wipes it. The flags are
#                             those of `apache-kafka drain`, such as --throttle.
#   rebuild [FLAG...]         Removes and starts the broker. It stays empty until the next drain or
#                             `apache-kafka balance`.
#   drain [FLAG...]           The first part of remove. Further --node-id flags drain other brokers too.
#   mark                      Records that another machine's drain includes this broker.
#   retire                    The second part of remove.
#
# `apache-kafka` (see kafka/install.sh) and `java` must be in PATH. remove and rebuild need every
# broker's address in CHURNLOG_BROKERS, and a secured cluster needs CHURNLOG_SECRET_FILE.

SERVER_PROGRAM=apache-kafka
# shellcheck source=bench/cluster/node.sh
source "$(dirname -- "$0")/node.sh"

mark_node() { log_drain; }

drain_node() {
	log_drain
	"$program" drain "$(grep -e ^--node-id= "$directory/flags")" "$@"
}

retire_node() {
	log_event drained
	stop_node
	wipe_node
}

remove_node() {
	drain_node "$@"
	retire_node
}

run_action "$@"
