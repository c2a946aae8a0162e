# Testing real clients with default settings

## Problem

The clients' sources suggested that a leader change costs them up to 6 s, fails kafka-python's sends and makes kafkajs lose
records. Nothing had run them. We needed the same checks and delays for nine clients in four languages.

## Decisions

**The harness has the clock.** It writes each record to a driver's input when it is due, and stamps each line of output. A
driver needs no pacing or histogram, kcat fits without a wrapper program, and a stalled client is charged for its backlog.
kcat reports a delivery only after further input, so its acknowledgements look two send intervals late (41 ms at 50 records/s).

**Only the Go driver is a nested module.** The harness stays in the main module, so `make test` checks the checker, and no second
`go.mod` has to follow the server's dependencies.

**A defect allows one anomaly in named scenarios.** The alternative was to replace the default client with a configured one,
which would drop all its other checks. Both run: the default with its exception, and the configured one without.

**10 records/s in the tests.** Three clusters with ten clients at 100 records/s saturated 8 cores (load average 111), because
kafka-go and kafkajs commit after every record. The low rate rarely hits the race at a node's exit, so that is measured apart.

## Before forwarding

Six nodes on 8 cores, 100 records/s per client for 60 s, producers only, one run. Worst delay to the acknowledgement, in ms:

| Client | 19 rebuilds | 21 restarts | Anomalies in the rebuilds, of about 6,000 records |
| --- | --- | --- | --- |
| franz-go | 41 | 30 | |
| sarama | 209 | 108 | |
| kafka-go | 1,507 | 1,503 | 1,808 lost |
| kafka-go with acknowledgements | 9,762 | 14,773 | 5 failed |
| librdkafka 2.0 | 327 | 315 | |
| librdkafka 2.14 | 133 | 127 | |
| kafka-python 2.0 | 54 | 53 | 38 failed |
| kafka-python 2.3 | 208 | 109 | 1 reordered |
| kafkajs | 596 | 364 | 12 lost, 12 duplicated |

## What the runs found

- **kafka-go can need 12 s to move, not 6.** With forwarding it still lost 13 records in one restart. If the seed that it asks
  for metadata has exited, one refresh fails, and the next waits for another timer.
- **3 ms was too short a pause before the final disconnect.** kafka-python discards a response that it reads together with the
  end of the connection. On two saturated cores, its two versions failed or repeated 16 sends in 38 restarts. With a pause of
  50 ms that shrinks to 3 ms, they did so once in 34.
- **A busy producer leaves no pause.** At 400 records/s kafkajs lost 3 records in 14 planned exits. Since a request that crosses
  the disconnect is still appended, it lost none and duplicated 16 in 14. kafka-python 2.0 still fails one or two sends per exit.
- **Metadata named the crashed leader.** franz-go then waited 5.1 s. Since Metadata waits for the election, its producer usually
  does not. Its consumer asks within a millisecond of the reset, which can be before the node has seen its own link close.
- **kafka-python 2.3 hung once under SASL**, and not again in over 100 restarts. A heartbeat interval of 2 ms reproduced it within a minute:
  the heartbeat thread and the authenticating thread both blocked in a read of one socket.

## Wrong guesses

- We blamed forwarding for all records that kafka-python consumed twice, and refused its Fetch requests. The duplicates
  continued: 11 in four steady runs of 100 s on busy cores. Its iterator polls without advancing the position, so it accepts
  two responses for one offset. With `poll` we saw none.
- kafka-go's `Stats().Rebalances` also counts leader changes. The driver reads the client's log instead.
- One steady run had key 1173 before key 62. A producer of a killed harness had retried until a new cluster took the same
  ports. Drivers now get a parent-death signal.

## Details: Delays

Each cell is p99.9 / worst, in milliseconds, from the time when a record was due. The goal for a planned change is 250 ms.
The tables are from the release with cluster version 2. confluent-kafka 2.14 no longer waits 100 ms in a planned change, or 1 s after a crash.

The rows with a suffix use the [recommended settings](../docs/clients.md#recommended-settings). To the acknowledgement:

| Client | Steady | Rebuild | Restart | Crash |
| --- | --- | --- | --- | --- |
| franz-go | 22 / 34 | 68 / 92 | 29 / 39 | 160 / 295 |
| sarama | 10 / 24 | 122 / 156 | 113 / 136 | 113 / 161 |
| kafka-go | 1,005 / 1,005 | 1,010 / 1,016 | 1,008 / 1,014 | 7,932 / 8,413 |
| kcat | 61 / 63 | 101 / 125 | 63 / 86 | 80 / 301 |
| confluent-kafka-debian | 53 / 85 | 63 / 88 | 57 / 100 | 81 / 250 |
| confluent-kafka | 47 / 67 | 133 / 150 | 125 / 143 | 1,263 / 1,602 |
| kafka-python-debian | 64 / 79 | 84 / 104 | 86 / 123 | 65 / 140 |
| kafka-python | 70 / 110 | 70 / 105 | 78 / 123 | 56 / 132 |
| kafkajs | 73 / 113 | 362 / 382 | 349 / 369 | 804 / 937 |
| sarama-idempotent | 17 / 35 | 203 / 237 | 197 / 203 | 201 / 205 |
| kafka-go-acks | 17 / 43 | 51 / 87 | 27 / 48 | 6,662 / 7,764 |
| confluent-kafka-idempotent | 78 / 146 | 133 / 162 | 128 / 138 | 1,548 / 1,986 |
| kafka-python-debian-refresh | 56 / 96 | 76 / 85 | 85 / 110 | 84 / 184 |
| kafka-python-idempotent | 63 / 139 | 73 / 116 | 75 / 112 | 71 / 131 |
| kafkajs-idempotent | 73 / 114 | 321 / 356 | 306 / 363 | 151 / 389 |

To the consumer:

| Client | Steady | Rebuild | Restart | Crash |
| --- | --- | --- | --- | --- |
| franz-go | 22 / 40 | 73 / 92 | 32 / 38 | 4,762 / 5,152 |
| sarama | 13 / 24 | 221 / 294 | 192 / 237 | 2,546 / 3,066 |
| kafka-go | 1,010 / 1,013 | 1,162 / 1,261 | 1,939 / 2,170 | 7,943 / 8,416 |
| kcat | 40 / 60 | 113 / 146 | 62 / 86 | 85 / 292 |
| confluent-kafka-debian | 53 / 73 | 93 / 134 | 71 / 111 | 79 / 250 |
| confluent-kafka | 45 / 67 | 133 / 150 | 126 / 140 | 1,263 / 1,602 |
| kafka-python-debian | 67 / 87 | 226 / 344 | 188 / 288 | 123 / 223 |
| kafka-python | 67 / 464 | 215 / 514 | 98 / 225 | 131 / 188 |
| kafkajs | 54 / 88 | 9,752 / 9,946 | 8,346 / 8,466 | 39,962 / 40,145 |
| sarama-idempotent | 15 / 49 | 257 / 400 | 232 / 315 | 2,733 / 3,505 |
| kafka-go-acks | 17 / 43 | 146 / 238 | 97 / 170 | 6,668 / 7,764 |
| confluent-kafka-idempotent | 69 / 114 | 134 / 165 | 134 / 138 | 1,548 / 1,988 |
| kafka-python-debian-refresh | 64 / 84 | 130 / 205 | 102 / 150 | 145 / 204 |
| kafka-python-idempotent | 66 / 116 | 230 / 346 | 122 / 315 | 75 / 133 |
| kafkajs-idempotent | 60 / 120 | 343 / 473 | 307 / 377 | 38,054 / 39,115 |

Five nodes and all 15 clients ran on one virtual machine with 8 AMD EPYC cores. Each client sent 50 records/s of 1 KiB to
8 partitions of 3 replicas, and had 2 consumers. A run changes each node once. Each figure is the worse of two runs.

    make build install-clients
    go run ./test/clients/measure --nodes 5 --partitions 8 --rate 50 --scenarios steady,rebuild,restart --duration 1m
    go run ./test/clients/measure --nodes 5 --partitions 8 --rate 50 --scenarios crash --pause 6s

`--producers 100 --topics 24` runs a fleet of slow producers instead, with Java, franz-go or confluent-kafka as `--clients`.

The last six rows have these settings:
