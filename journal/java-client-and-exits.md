# The Java client and a node's exit

## Problem

Java producers stalled after a node was replaced, and admin calls failed during removals. Both were reproduced with kafka-clients 4.4.0 at its defaults.

- The client keeps its connection to a broker ID whose address changes. A removed node serves for seconds, and each refused request extended that time.
- `KafkaAdminClient` repeats a call after a disconnect, and a topic change after NOT_CONTROLLER. Any other code fails the call, even a retriable one.
  DescribeConfigs does not handle NOT_CONTROLLER either.

## Broker IDs

| Option | Consequence |
| --- | --- |
| Never reuse an ID | Clients leak sensors or threads for each one. |
| Reserve an ID for a fixed time | A rebuilt machine loses its ID although the old process is gone, and the pool grows with the rate of rebuilds. |
| The removed node disconnects after a refusal (chosen) | It needs no format change, but costs the client a retry and a reconnect. |
| The controller probes recently retired nodes at a join (chosen) | Clients notice nothing. It needs cluster version 2, and a new controller leader knows no earlier retirement, so the disconnect remains. |

A replacement still takes the ID of an unreachable member at once. If that member reaches clients but no peer, it does not learn of its removal, and keeps those clients.

## Admin requests

Answering NOT_CONTROLLER only after the retirement leaves a race: the retirement closes the link under a submitted change, and the client's
repetition gets TOPIC_ALREADY_EXISTS. A departing node therefore starts no topic change, and reports a committed one as a success
when it can no longer wait for the partitions.

## Measurements

Four nodes on a shared, busy 8-core machine, one run per row. The controller leader was removed and a new node started 8 times, under a producer of
about 200 records/s. A second connection was meant to keep the removed node serving. In 2 removals of the first row and 1 of the second it came too late.
Three admin clients created, described, altered, listed and deleted topics. The first row's two figures are from separate runs.

| Build | Longest send per removal | Failed admin calls |
| --- | --- | --- |
| cb59ee5 | 6.4 to 7.0 s in 6 removals | 64 of 3,305, with the calls that followed a failed creation |
| With disconnects and NOT_CONTROLLER | At most 419 ms | 0 of 3,703 |
| With reserved IDs too | At most 207 ms | 0 of 3,678 |

The first attempt at a reproduction had no second connection and showed no stall, although the IDs were reused.
