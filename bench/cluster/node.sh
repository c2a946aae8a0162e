#!/usr/bin/env bash
# Operates one node on this Linux machine. docs/benchmark.md describes a whole run.
#
# Usage: node.sh DIRECTORY ACTION [ARGUMENT...]
#
# DIRECTORY holds the node's flags, process ID, log, events and data, and its last component
# is the node's name. DIRECTORY/data may be a symbolic link to another volume.
#
#   create HOST PORT [FLAG...]  Stores the flags of `churnlog serve`. The node advertises HOST with
#                               PORT (Kafka), PORT + 1 (peer) and PORT + 2 (admin).
#   start                       Starts the process in the background.
#   stop [SIGNAL]               Sends SIGNAL, by default TERM, and waits for the exit.
#   boot                        Deletes the runtime directory, as a reboot does, and starts.
#   wipe                        Kills the process and deletes its data.
#   remove                      Drains and removes the node, waits for its exit, and wipes it.
#   rebuild                     Removes the node and starts it under the same name.
#
# `churnlog` must be in PATH. remove and rebuild need CHURNLOG_ADMIN, and a secured cluster
# needs CHURNLOG_SECRET_FILE. SERVER_PROGRAM selects another binary than `churnlog`.
set -euo pipefail

directory=$(realpath -ms -- "${1:?expected DIRECTORY}")
action=${2:?expected ACTION}
shift 2
name=${directory##*/}
program=${SERVER_PROGRAM:-churnlog}
runtime_directory=/dev/shm/churnlog-bench$directory

log_event() { echo "$EPOCHREALTIME $name $1" >>"$directory/events"; }

log_drain() { log_event "draining $(du -sB1 "$directory/data/" 2>/dev/null | cut -f1) bytes"; }

# A process ID can be reused, so the command line must match too.
is_running() {
	[[ -f $directory/pid ]] && grep -qszxF -e "--data-dir=$directory/data" -e "-Ddata-dir=$directory/data" "/proc/$(<"$directory/pid")/cmdline"
}

# The command line disappears before the last thread has released the ports and the data directory.
wait_for_exit() {
	while grep -qsE '^State:\s+[^ZX[:space:]]' "/proc/$(<"$directory/pid")"/task/*/status; do sleep 0.05; done
	log_event exited
}

create_node() {
	local host=${1:?expected HOST} port=${2:?expected PORT}
	mkdir -p "$directory/data"
	printf '%s\n' "--name=$name" "--data-dir=$directory/data" "--runtime-dir=$runtime_directory" \
		"--kafka-listen=0.0.0.0:$port" "--kafka-advertise=$host:$port" \
		"--peer-listen=0.0.0.0:$((port + 1))" "--peer-advertise=$host:$((port + 1))" \
		"--admin-listen=0.0.0.0:$((port + 2))" "--admin-advertise=$host:$((port + 2))" \
		"${@:3}" >"$directory/flags"
	# boot needs the flags after a power loss.
	sync "$directory/flags" "$directory"
}

start_node() {
	if is_running; then return; fi
	local flags
	mapfile -t flags <"$directory/flags"
	nohup "$program" serve "${flags[@]}" </dev/null >>"$directory/log" 2>&1 &
	echo $! >"$directory/pid"
	log_event started
}

stop_node() {
	if ! is_running; then return; fi
	log_event "SIG${1:-TERM}"
	kill -s "${1:-TERM}" "$(<"$directory/pid")"
	wait_for_exit
}

boot_node() {
	if is_running; then return; fi
	rm -rf -- "$runtime_directory"
	start_node
}

wipe_node() {
	stop_node KILL
	find "$directory/data/" -mindepth 1 -delete
	rm -rf -- "$runtime_directory"
}

remove_node() {
	log_drain
	"$program" node drain "$name" --wait
	log_event drained
	"$program" node remove "$name" --wait
	if is_running; then wait_for_exit; fi
	wipe_node
}

rebuild_node() {
	remove_node "$@"
	start_node
}

run_action() {
	if ! declare -F "${action}_node" >/dev/null; then
		echo "${0##*/}: unknown ACTION \"$action\"" >&2
		exit 2
	fi
	if [[ $action != create && ! -f $directory/flags ]]; then
		echo "${0##*/}: \"$directory\" holds no node: run the action create first" >&2
		exit 2
	fi
	"${action}_node" "$@"
}

# broker.sh sources this file and replaces some actions.
if [[ ${BASH_SOURCE[0]} == "$0" ]]; then run_action "$@"; fi
