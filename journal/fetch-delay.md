# Spacing the responses to tailing consumers

## Problem

On 12 machines at 200,000 records/s, a node answered 17,000 Produce and 12,000 Fetch requests per second. Fetch took 26% of its CPU time before the system calls that read the
requests, and the machines' network, a tunnel on one core, was saturated by packets. A consumer asks again at once, so every gain elsewhere became more and smaller responses.

## Decision

While the core loop is busy and at least 32 Fetch requests are in progress, a long poll starts no earlier than a delay after its connection's previous response. The delay is the least of
the median latency of appends, 200 µs per request in progress, and 30 ms. A consumer with a backlog, or whose last response had 64 KiB, is not delayed.

| Option | Result |
| --- | --- |
| A fixed delay | Not built. It would multiply the latency of readers on a fast node. |
| A budget of responses per second | Not built, for the same reason. |
| A delay of up to 50 ms | Not kept. Linux acknowledges a request separately after 40 ms, which by calculation cancels the saved packets. |
| `TCP_QUICKACK` off after each slow response | [Built later](packets.md). It saves a packet where a fast response follows a slow one. |
| The median latency of appends, up to 30 ms | Built. |

The delay was measured only together with [the other changes](lanes.md#result). Its own gain is an estimate: a third fewer requests at an append latency of 40 ms, for 10 ms more of a reader's latency.
