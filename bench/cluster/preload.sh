#!/usr/bin/env bash
# Appends random 16 KiB records evenly to all partitions, so that nodes hold data before a run.
#
# Usage: preload.sh BROKERS TOPIC BYTES
#
# `churnlog` must be in PATH, and a secured cluster needs CHURNLOG_SECRET_FILE.
set -euo pipefail

brokers=${1:?expected BROKERS} topic=${2:?expected TOPIC} bytes=${3:?expected BYTES}

head -c $((bytes * 3 / 4)) /dev/urandom | base64 --wrap 16384 | churnlog append "$topic" --brokers "$brokers" --spread
