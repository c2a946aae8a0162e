#!/usr/bin/env bash
# Runs this machine's part of one measurement of churnlog or Apache Kafka, from an empty cluster
# to its deletion. Run it on all machines at once, with arguments that differ only in INDEX.
#
# Usage: compare.sh SYSTEM INDEX SERVERS CLIENTS PORT DATA_DIRECTORY OUTPUT_DIRECTORY LOAD...
#
#   SYSTEM            kafka-durable, kafka-default, or the path of a churnlog binary.
#   SERVERS, CLIENTS  Comma-separated hosts. INDEX counts through both lists from 0.
#   PORT              A machine uses three ports from PORT + 3 * INDEX. Give consecutive
#                     measurements different ranges, because machines finish at different times.
#   LOAD              RATE:PHASE=SECONDS,... is one run of load.sh, such as 60000:warm-up=60,steady=30,churn=90.
#
# A PHASE is any name of letters and hyphens. These names also act on the servers:
#
#   churn         Rebuilds one server after another. A drain starts when the previous server has joined.
#   serial-churn  The same, but a drain starts when the previous server has been refilled.
#   group-churn   Like churn, with GROUP_SIZE servers at a time.
#   timed-churn   Rebuilds one server every REBUILD_SECONDS. Servers do not wait for each other, which suits large clusters.
#   leave         Removes the last tenth of the servers at once.
#   return        Starts them again. It must be the next of these phases after leave.
#   kill          Sends SIGKILL to the last server, and starts it at the end of the phase.
#   pause         Sends SIGSTOP to the server before it, and SIGCONT at the end of the phase.
#   restart       Stops and starts all servers, spread over 10 s.
#
# The last rebuild outlasts its phase, and includes the refill. An action that is late delays the next one.
#
# `churnlog` and `curl` must be in PATH, and for Kafka also `apache-kafka` and `java`. CHURNLOG_SECRET_FILE must
# have the same content on all machines. The optional variables follow.
set -euo pipefail

: "${START_TIME:=0}"        # Unix time before which the first load does not start
: "${GAP_SECONDS:=10}"      # before each load, for its connections and the previous load's check
: "${TIMEOUT_SECONDS:=120}" # for the start of the cluster, the preload, a rebuild and the last load's check
: "${PARTITION_COUNT:=400}" "${REPLICA_COUNT:=5}" "${RETENTION_TIME:=2m}"
: "${DROPS_PAGE_CACHE:=true}"              # on every server before each drain; needs root
: "${GROUP_SIZE:=4}" "${REBUILD_SECONDS:=3}" "${SAMPLE_SECONDS:=1}"
: "${LOAD_SCRIPT:=load.sh}"                # or dense-load.sh, whose topics SETUP_COMMAND should create
: "${PRELOAD_BYTES:=0}"                    # per server, appended before the first load; needs a long RETENTION_TIME
: "${SETUP_COMMAND:=}"                     # runs on the first server, before the topics are created
read -ra topic_flags <<<"${TOPIC_FLAGS:-}" # of `churnlog topic create` for the load's topic
read -ra load_flags <<<"${LOAD_FLAGS:-}"   # of `churnlog bench`
read -ra serve_flags <<<"${SERVE_FLAGS:-}" # of `churnlog serve` or `apache-kafka serve`
read -ra drain_flags <<<"${DRAIN_FLAGS:-}" # of `apache-kafka drain` and `balance`

fail() {
	echo "compare.sh: $1" >&2
	exit 1
}

is_kafka() { [[ $system =~ ^kafka-(durable|default)$ ]]; }

(($# >= 8)) || fail "expected SYSTEM INDEX SERVERS CLIENTS PORT DATA_DIRECTORY OUTPUT_DIRECTORY LOAD..."
system=$1 index=$2 base_port=$5 directory=$6/host-$2 output_directory=$7 loads=("${@:8}")
IFS=, read -ra servers <<<"$3"
IFS=, read -ra clients <<<"$4"
hosts=("${servers[@]}" "${clients[@]}") server_count=${#servers[@]} client_count=${#clients[@]}
scripts=$(dirname -- "$0")

[[ $index =~ ^(0|[1-9][0-9]*)$ && $index -lt ${#hosts[@]} ]] || fail "INDEX is \"$index\", expected 0 to $((${#hosts[@]} - 1))"
is_kafka || [[ -x $system ]] || fail "SYSTEM is \"$system\", expected kafka-durable, kafka-default or an executable"
hash churnlog curl
if is_kafka; then hash apache-kafka java; fi
[[ -f ${CHURNLOG_SECRET_FILE:-} ]] || fail "expected a file in CHURNLOG_SECRET_FILE"
[[ ! -e $directory ]] || fail "\"$directory\" exists, expected a new DATA_DIRECTORY"
for load in "${loads[@]}"; do
	[[ $load, =~ ^[0-9]+:([a-z-]+=[1-9][0-9]*,)+$ ]] || fail "LOAD is \"$load\", expected RATE:PHASE=SECONDS,..."
done

# format_address INDEX PORT_OFFSET
format_address() { echo "${hosts[$1]}:$((base_port + 3 * $1 + $2))"; }

# list_server_addresses PORT_OFFSET prints at most 16 addresses, spread over the servers.
# For Kafka it prints all, because `apache-kafka` waits for as many brokers as it has addresses.
list_server_addresses() {
	local step=$(((server_count + 15) / 16))
	if is_kafka; then step=1; fi
	for server_index in $(seq 0 "$step" $((server_count - 1))); do format_address "$server_index" "$1"; done | paste -sd,
}

# Kafka's controllers run on the first three clients.
list_controllers() {
	for id in $(seq "$server_count" $((server_count + (client_count < 3 ? client_count : 3) - 1))); do
		echo "$id@$(format_address "$id" 2)"
	done | paste -sd,
}

operate_node() {
	if is_kafka; then "$scripts/broker.sh" "$directory" "$@"; else SERVER_PROGRAM=$system "$scripts/node.sh" "$directory" "$@"; fi
}

# sleep_until UNIX_TIME
sleep_until() {
	local microseconds=$(($1 * 1000000 - ${EPOCHREALTIME/[.,]/}))
	if ((microseconds > 0)); then sleep "${microseconds}e-6"; fi
}

# Machines wait for each other through the topic "milestones", whose records are a name and a Unix time.
# publish_milestone NAME [UNIX_TIME]
publish_milestone() { until churnlog append milestones <<<"$1 ${2:-$EPOCHSECONDS}"; do sleep 1; done; }

# wait_for_milestone PATTERN DEADLINE [COUNT] prints the time of the COUNTth matching milestone, or fails at the Unix time DEADLINE.
wait_for_milestone() {
	local record count=${3:-1}
	while ((EPOCHSECONDS < $2)); do
		{
			record=$(grep -m"$count" -xE "$1 [0-9]+" | tail -n "+$count") || true
			kill $! 2>/dev/null || true
		} < <(exec timeout --foreground $(($2 - EPOCHSECONDS)).1 churnlog read milestones --follow 2>/dev/null)
		if [[ $record ]]; then echo "${record#* }" && return; fi
		sleep 1
	done
	return 1
}

start_process() {
	local flags=("${serve_flags[@]}")
	if is_kafka; then flags+=("--node-id=$index" "--controllers=$(list_controllers)"); fi
	if ((index >= server_count)); then
		if ! is_kafka || [[ ,$(list_controllers) != *,$index@* ]]; then return; fi
		flags+=(--broker=false --heap=1g)
	elif [[ $system == kafka-durable ]]; then
		flags+=(--durable)
	fi
	operate_node create "${hosts[index]}" $((base_port + 3 * index)) "${flags[@]}"
	operate_node start
}

wait_until_joined() { if is_kafka; then apache-kafka wait; else "$system" node wait "host-$index"; fi; }

wait_until_balanced() {
	wait_until_joined
	if is_kafka; then apache-kafka balance "${drain_flags[@]}"; else "$system" status --wait-for balanced >/dev/null; fi
}

# create_topic NAME FLAG...
create_topic() {
	if is_kafka; then apache-kafka create-topic --topic "$@"; else "$system" topic create "$@"; fi
}

create_cluster() {
	local timeout_flag=--timeout=${TIMEOUT_SECONDS}s
	if ! is_kafka; then
		local deadline=$((EPOCHSECONDS + TIMEOUT_SECONDS))
		until "$system" init --admin "$(format_address 0 2)"; do
			((EPOCHSECONDS < deadline)) || fail "init did not succeed within $TIMEOUT_SECONDS s"
			sleep 1
		done
		until (($("$system" node list | grep -c '\<host-[0-9]') == server_count)); do
			((EPOCHSECONDS < deadline)) || fail "not all servers joined within $TIMEOUT_SECONDS s"
			sleep 1
		done
		"$system" user create metrics --role read --new-password-file - <<<"$metrics_password"
	fi
	bash -ec "$SETUP_COMMAND"
	create_topic events --partitions "$PARTITION_COUNT" --replicas "$REPLICA_COUNT" --retention-time "$RETENTION_TIME" "$timeout_flag" "${topic_flags[@]}"
	create_topic milestones --replicas "$REPLICA_COUNT" "$timeout_flag"
	wait_until_balanced
	# The first append to a new JVM is slow, and must not shorten the first gap.
	publish_milestone writable
	wait_for_milestone 'preloaded-[0-9]+' $((EPOCHSECONDS + TIMEOUT_SECONDS)) "$client_count" >/dev/null || fail "the preload did not end within $TIMEOUT_SECONDS s"
	wait_until_balanced
	publish_milestone created
}

preload_topic() {
	wait_for_milestone writable $((EPOCHSECONDS + TIMEOUT_SECONDS)) >/dev/null || fail "the cluster did not start within $TIMEOUT_SECONDS s"
	"$scripts/preload.sh" "$CHURNLOG_BROKERS" events $((PRELOAD_BYTES * server_count / REPLICA_COUNT / client_count))
	publish_milestone "preloaded-$index"
}

# list_phases UNIX_TIME prints "LOAD_INDEX RATE PHASE START_TIME END_TIME" for each phase.
list_phases() {
	local time=$1 load_index phases phase
	for load_index in "${!loads[@]}"; do
		time=$((time + GAP_SECONDS > START_TIME ? time + GAP_SECONDS : START_TIME))
		IFS=, read -ra phases <<<"${loads[load_index]#*:}"
		for phase in "${phases[@]}"; do
			echo "$load_index ${loads[load_index]%:*} ${phase%=*} $time $((time += ${phase#*=}))"
		done
	done
}

# run_load LOAD_INDEX. The summary selects the phases, so bench has no warm-up of its own.
# A backlog reader in a later load would replay the earlier ones, at a cost that does not depend on RATE.
run_load() {
	local rate start_time end_time
	read -r rate start_time end_time < <(awk -v load_index="$1" '$1 == load_index { rate = $2; start = start ? start : $4; end = $5 } END { print rate, start, end }' "$output_directory/phases")
	sleep_until $((start_time - GAP_SECONDS))
	"$scripts/$LOAD_SCRIPT" "$CHURNLOG_BROKERS" "$((index - server_count + 1))/$client_count" "$(date -ud "@$start_time" +%FT%TZ)" \
		--rate "$rate" --retention-time "$RETENTION_TIME" --warm-up 0s --duration "$((end_time - start_time))s" \
		--backlog-reader=$(($1 == 0)) "${load_flags[@]}" >"$output_directory/load-$1.json" || echo "load $1 failed with status $?"
	publish_milestone "checked-$1-$index"
}

log_event() { echo "$EPOCHREALTIME host-$index $1" >>"$directory/events"; }

# list_copy_metrics prints "UNIX_TIME PROCESS_ID NAME VALUE" for this machine's churnlog node.
list_copy_metrics() {
	curl --silent --show-error --max-time 5 --cacert <(churnlog secret export-ca "$CHURNLOG_SECRET_FILE") \
		--config - "https://$(format_address "$index" 2)/metrics" <<<"user=metrics:$metrics_password" |
		sed -nE "s/^churnlog_(catchup_received_bytes_total|refill_[a-z_]+|stall_handovers_total|raft_leader_transfers_total) /$EPOCHREALTIME $(<"$directory/pid") &/p"
}

# A node that has left has no metrics.
record_copy_metrics() { is_kafka || list_copy_metrics >>"$output_directory/metrics" 2>/dev/null || true; }

# remove_server GROUP_NAME INDEX... removes this server, while the others of INDEX... run the same call.
remove_server() {
	local other_flags=("${@:3}")
	other_flags=("${other_flags[@]/#/--node-id=}")
	record_copy_metrics
	if ! is_kafka; then
		operate_node remove
	elif (($2 == index)); then
		# Kafka's reassignments must come from one plan.
		operate_node drain "${drain_flags[@]}" "${other_flags[@]}"
		publish_milestone "drained-$1"
		operate_node retire
	else
		operate_node mark
		wait_for_milestone "drained-$1" $((EPOCHSECONDS + TIMEOUT_SECONDS)) >/dev/null
		operate_node retire
	fi
}

# join_server GROUP_NAME starts this server, and waits until it is a member.
join_server() {
	operate_node start
	wait_until_joined
	log_event joined
	publish_milestone "joined-$1-$index"
}

# wait_for_group GROUP_NAME COUNT waits until COUNT servers have returned from join_server.
wait_for_group() { wait_for_milestone "joined-$1-[0-9]+" $((EPOCHSECONDS + TIMEOUT_SECONDS)) "$2" >/dev/null; }

# run_churn PHASE END_TIME SERVER_COUNT. All servers compare END_TIME with the time in a milestone, so they agree on the last rebuild.
run_churn() {
	local time=0 group
	for (( ; time < $2; rebuild_index += $3)); do
		if [[ $DROPS_PAGE_CACHE == true ]]; then echo 1 >/proc/sys/vm/drop_caches; fi
		mapfile -t group < <(for offset in $(seq 0 $(($3 - 1))); do echo $(((rebuild_index + offset) % server_count)); done)
		if [[ " ${group[*]} " == *" $index "* ]]; then
			remove_server "$rebuild_index" "${group[@]}"
			join_server "$rebuild_index"
		fi
		if ((group[0] == index)); then
			wait_for_group "$rebuild_index" "$3"
			time=$EPOCHSECONDS
			if [[ $1 == serial-churn ]] || ((time >= $2)); then
				wait_until_balanced
				log_event balanced
				time=$EPOCHSECONDS
			fi
			publish_milestone "rebuilt-$rebuild_index" "$time"
		fi
		time=$(wait_for_milestone "rebuilt-$rebuild_index" $(($2 + TIMEOUT_SECONDS)))
	done
}

# run_timed_churn START_TIME END_TIME
run_timed_churn() {
	local time
	for ((time = $1; time < $2; time += REBUILD_SECONDS, rebuild_index++)); do
		if ((rebuild_index % server_count == index)); then
			sleep_until "$time"
			remove_server "$rebuild_index" "$index"
			join_server "$rebuild_index"
		fi
	done
}

# run_return GROUP_NAME END_TIME
run_return() {
	if ((index >= leaving_servers[0])); then
		# All have left before one returns, so that no drain gets a successor.
		wait_for_milestone "left-$1-[0-9]+" $((EPOCHSECONDS + TIMEOUT_SECONDS)) ${#leaving_servers[@]} >/dev/null
		join_server "$1"
	fi
	if ((index == leaving_servers[0])); then
		wait_for_group "$1" ${#leaving_servers[@]}
		wait_until_balanced
		log_event balanced
		publish_milestone "returned-$1"
	fi
	# The logins of all servers at the leader of "milestones" would disturb the phase.
	sleep_until "$2"
	wait_for_milestone "returned-$1" $((EPOCHSECONDS + 2 * TIMEOUT_SECONDS)) >/dev/null
}

run_phases() {
	local phase start_time end_time rebuild_index=0 leave_name leaving_servers
	mapfile -t leaving_servers < <(seq $((server_count - (server_count + 9) / 10)) $((server_count - 1)))
	while read -ru 3 _ _ phase start_time end_time; do
		sleep_until $((start_time - 1))
		record_copy_metrics
		sleep_until "$start_time"
		case $phase:$((server_count - index)) in
		churn:* | serial-churn:*) run_churn "$phase" "$end_time" 1 ;;
		group-churn:*) run_churn "$phase" "$end_time" "$GROUP_SIZE" ;;
		timed-churn:*) run_timed_churn "$start_time" "$end_time" ;;
		leave:*)
			leave_name=leave$start_time
			if ((index >= leaving_servers[0])); then
				remove_server "$leave_name" "${leaving_servers[@]}"
				publish_milestone "left-$leave_name-$index"
			fi
			;;
		return:*) run_return "$leave_name" "$end_time" ;;
		restart:*)
			sleep "$((index * 10000 / server_count))e-3"
			operate_node stop
			operate_node start
			if ((index == server_count - 1)); then wait_until_balanced && log_event balanced; fi
			;;
		kill:1)
			operate_node stop KILL
			sleep_until "$end_time"
			operate_node start
			wait_until_balanced
			;;
		pause:2)
			kill -STOP "$(<"$directory/pid")"
			sleep_until "$end_time"
			kill -CONT "$(<"$directory/pid")"
			wait_until_balanced
			;;
		esac
		sleep_until $((end_time - 1))
	done 3<"$output_directory/phases"
	record_copy_metrics
}

# start_job COMMAND... gives the command a process group, so that clean_up also ends its children.
start_job() {
	set -m
	"$@" </dev/null &
	set +m
	job_ids+=($!)
}

clean_up() {
	set +e
	cp "$directory/events" "$output_directory/" 2>/dev/null
	tail -c 100000 "$directory/log" >"$output_directory/server.log" 2>/dev/null
	for job_id in "${job_ids[@]}"; do kill -KILL -- "-$job_id" && wait "$job_id"; done 2>/dev/null
	if [[ -f $directory/flags ]]; then operate_node wipe; fi
	rm -rf -- "$directory"
}

CHURNLOG_BROKERS=$(list_server_addresses 0) CHURNLOG_JOIN=$(list_server_addresses 1) CHURNLOG_ADMIN=$(list_server_addresses 2)
export CHURNLOG_BROKERS CHURNLOG_JOIN CHURNLOG_ADMIN
metrics_password=$(sha256sum <"$CHURNLOG_SECRET_FILE" | cut -c1-32)
mkdir -p "$output_directory"
job_ids=()
trap clean_up EXIT

start_process
start_job "$scripts/sample.sh" "$SAMPLE_SECONDS" "$directory" >"$output_directory/$( ((index < server_count)) && echo server || echo client).csv"
if ((index < server_count)) && ! is_kafka; then
	start_job churnlog bench record --admin "$(format_address "$index" 2)" --sample-interval "$((2 * SAMPLE_SECONDS))s" >"$output_directory/timings.jsonl"
fi
if ((index == 0)); then create_cluster; fi
if ((index >= server_count)); then preload_topic; fi
creation_time=$(wait_for_milestone created $((EPOCHSECONDS + 2 * TIMEOUT_SECONDS))) || fail "the cluster was not ready within $((2 * TIMEOUT_SECONDS)) s"
list_phases "$creation_time" >"$output_directory/phases"

if ((index < server_count)); then
	start_job run_phases
else
	for load_index in "${!loads[@]}"; do start_job run_load "$load_index"; done
fi

end_time=$(awk 'END { print $5 }' "$output_directory/phases")
sleep_until "$end_time"
wait_for_milestone 'checked-[0-9-]+' $((end_time + TIMEOUT_SECONDS)) $((${#loads[@]} * client_count)) >/dev/null ||
	fail "not all clients finished their loads within $TIMEOUT_SECONDS s of the last phase"
# The other machines need the cluster to read the last milestone.
sleep "$((GAP_SECONDS / 2))"
