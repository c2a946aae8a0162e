#!/usr/bin/env bash
# Operates this machine's part of an S3 server (SeaweedFS) for a measurement with remote storage.
# Its volume servers accept anyone, so use a private network.
#
# Usage: store.sh ACTION [ARGUMENT...]
#
#   start DIRECTORY INDEX HOSTS PORT GIGABYTES
#                          Starts the part INDEX of the comma-separated HOSTS in the background, with at most GIGABYTES
#                          in DIRECTORY. Every part stores objects. Part 0 also serves http://HOST:PORT, and returns
#                          once all parts have joined and the bucket accepts writes. A part uses 8 ports from PORT + 8 * INDEX.
#   gateway DIRECTORY HOSTS PORT LOCAL_PORT
#                          After the start of all parts, serves http://127.0.0.1:LOCAL_PORT in the background, and also uses the
#                          next port. With one beside each node and `configure 127.0.0.1 LOCAL_PORT`, the bytes bypass part 0.
#   stop DIRECTORY         Kills the part or gateway and deletes DIRECTORY.
#   credentials FILE       Writes the file for `churnlog serve --remote-credentials-file`.
#   configure HOSTS PORT   Makes the server the store of the cluster in CHURNLOG_ADMIN, under a new prefix.
#
# `curl` must be in PATH, and so must `weed`, the static binary of `make install-s3`, or for configure `churnlog`.
# The credentials derive from CHURNLOG_SECRET_FILE. BIND_ADDRESS replaces 0.0.0.0.
set -euo pipefail

bucket=churnlog region=us-east-1 access_key=churnlog start_timeout_seconds=120

fail() {
	echo "store.sh: $1" >&2
	exit 1
}

derive_secret_key() { sha256sum <"${CHURNLOG_SECRET_FILE:?expected a file in CHURNLOG_SECRET_FILE}" | cut -c33-64; }

# put_object URL [FILE]
put_object() {
	curl --silent --fail --max-time 30 --output /dev/null --aws-sigv4 "aws:amz:$region:s3" --header 'x-amz-content-sha256: UNSIGNED-PAYLOAD' \
		--request PUT --data-binary "@${2:-/dev/null}" --config - "$1" <<<"user=$access_key:$(derive_secret_key)"
}

# wait_until DESCRIPTION COMMAND...
wait_until() {
	until "${@:2}"; do
		((SECONDS < start_timeout_seconds)) || fail "expected $1 within $start_timeout_seconds s"
		sleep 0.5
	done
}

# has_parts MASTER_ADDRESS COUNT
has_parts() { (($(curl --silent --max-time 5 "http://$1/dir/status" | grep -o '"PublicUrl"' | wc -l) >= $2)); }

write_identities() {
	local secret_key
	secret_key=$(derive_secret_key)
	(umask 077 && printf '{"identities": [{"name": "bench", "credentials": [{"accessKey": "%s", "secretKey": "%s"}], "actions": ["Admin"]}]}' \
		"$access_key" "$secret_key" >"$1")
}

start_gateway() {
	(($# == 4)) || fail "expected gateway DIRECTORY HOSTS PORT LOCAL_PORT"
	local directory
	directory=$(realpath -ms -- "$1")
	[[ ! -e $directory ]] || fail "\"$directory\" exists, expected a new DIRECTORY"
	hash weed curl
	mkdir -p "$directory"
	write_identities "$directory/s3.json"
	(cd "$directory" && exec nohup weed s3 "-config=$directory/s3.json" "-filer=${2%%,*}:$(($3 + 6)).$(($3 + 7))" -ip.bind=127.0.0.1 \
		"-port=$4" "-port.grpc=$(($4 + 1))" -port.iceberg=0) </dev/null >"$directory/log" 2>&1 &
	echo $! >"$directory/pid"
	wait_until "a first write" put_object "http://127.0.0.1:$4/$bucket/first-write" "$0"
}

start_part() {
	(($# == 5)) || fail "expected start DIRECTORY INDEX HOSTS PORT GIGABYTES"
	local directory index=$2 hosts base_port=$4 volume_count=$5 bind_address=${BIND_ADDRESS:-0.0.0.0} arguments
	directory=$(realpath -ms -- "$1")
	IFS=, read -ra hosts <<<"$3"
	[[ $index =~ ^(0|[1-9][0-9]*)$ && $index -lt ${#hosts[@]} ]] || fail "INDEX is \"$index\", expected 0 to $((${#hosts[@]} - 1))"
	[[ ! -e $directory ]] || fail "\"$directory\" exists, expected a new DIRECTORY"
	hash weed curl
	local port=$((base_port + 8 * index)) master_address=${hosts[0]}:$((base_port + 2))
	mkdir -p "$directory/data"
	if ((index == 0)); then
		write_identities "$directory/s3.json"
		arguments=(server -s3 "-s3.config=$directory/s3.json" "-s3.ip.bind=$bind_address" -s3.port.iceberg=0 -master.telemetry=false
			-master.volumeSizeLimitMB=950 "-volume.max=$volume_count" -volume.minFreeSpace=256MiB)
		for service in s3 master volume filer; do
			arguments+=("-$service.port=$port" "-$service.port.grpc=$((port + 1))")
			port=$((port + 2))
		done
	else
		arguments=(volume "-master=$master_address.$((base_port + 3))" "-port=$port" "-port.grpc=$((port + 1))" "-max=$volume_count" -minFreeSpace=256MiB)
	fi
	(cd "$directory" && exec nohup weed "${arguments[@]}" "-dir=$directory/data" "-ip=${hosts[index]}" "-ip.bind=$bind_address") </dev/null >"$directory/log" 2>&1 &
	echo $! >"$directory/pid"
	if ((index > 0)); then return; fi
	wait_until "${#hosts[@]} parts" has_parts "$master_address" "${#hosts[@]}"
	# A first write would otherwise allocate few volumes, on few machines. Part 0 keeps one for the server's own log.
	wait_until "new volumes" curl --silent --fail --output /dev/null "http://$master_address/vol/grow?collection=$bucket&count=$((${#hosts[@]} * volume_count - 1))"
	wait_until "a new bucket" put_object "http://${hosts[0]}:$base_port/$bucket"
	wait_until "a first write" put_object "http://${hosts[0]}:$base_port/$bucket/first-write" "$0"
}

stop_part() {
	local directory process_id
	directory=$(realpath -ms -- "${1:?expected stop DIRECTORY}")
	[[ -f $directory/pid ]] || fail "\"$directory\" holds no part of a store"
	process_id=$(<"$directory/pid")
	# A process ID can be reused, so the command line must match too.
	if grep -qszxF -e "-dir=$directory/data" -e "-config=$directory/s3.json" "/proc/$process_id/cmdline"; then
		kill -KILL "$process_id"
		while grep -qsE '^State:\s+[^ZX[:space:]]' "/proc/$process_id"/task/*/status; do sleep 0.05; done
	fi
	rm -rf -- "$directory"
}

write_credentials() {
	local secret_key
	secret_key=$(derive_secret_key)
	(umask 077 && printf 'aws_access_key_id = %s\naws_secret_access_key = %s\n' "$access_key" "$secret_key" >"${1:?expected credentials FILE}")
}

configure_cluster() {
	(($# == 2)) || fail "expected configure HOSTS PORT"
	churnlog remote-storage set "s3://$bucket/$EPOCHSECONDS" --region "$region" --endpoint "http://${1%%,*}:$2" --timeout 1m
}

case ${1:-} in
start) start_part "${@:2}" ;;
gateway) start_gateway "${@:2}" ;;
stop) stop_part "${@:2}" ;;
credentials) write_credentials "${@:2}" ;;
configure) configure_cluster "${@:2}" ;;
*) fail "ACTION is \"${1:-}\", expected start, gateway, stop, credentials or configure" ;;
esac
