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
