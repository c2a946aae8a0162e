#!/usr/bin/env bash
# Downloads Apache Kafka into DIRECTORY/libs, and builds DIRECTORY/apache-kafka, which runs it.
#
# Usage: install.sh DIRECTORY
#
# It needs Maven and Go. A machine with a copy of DIRECTORY needs only Java 17 or later.
set -euo pipefail

directory=$(realpath -m -- "${1:?expected DIRECTORY}")
cd -- "$(dirname -- "$0")"

if ! cmp -s pom.xml "$directory/libs/pom.xml"; then
	rm -f -- "$directory"/libs/*.jar
	mvn --batch-mode --quiet dependency:copy-dependencies -DoutputDirectory="$directory/libs"
	cp pom.xml "$directory/libs/"
fi
CGO_ENABLED=0 go build -o "$directory/apache-kafka" .
