# Reads that spare the core loop

## Problem

A consumer of a large cluster has about five partitions on each node, too few for [idle partitions](fetch-sessions.md). Each Fetch so passed the core loop
up to four times, to defer, watch, unwatch and confirm, and visited all five replicas each time. With `bench/node --workloads dense`, reads took a fifth of that loop
although it was saturated and each Fetch returned seven records. A faster node answers more of them.

## Decision

A replica publishes its leader, applied index and read quorum under a mutex of its own. Groups with equal quorum digests share one object with an atomic confirmed round.
An I/O loop compares that with the round of the read's arrival, and registers its long poll itself. The core loop only probes for each requested quorum, and wakes the waiters.

The round is read under the replica's mutex. Otherwise a leader could step down, leave the digest of its links, and be confirmed by a response that no longer covers it.

Anything unusual goes to the core loop as before: a follower, a sealed partition, different digests, or no response within 100 ms. So do connections that run on the core loop,
which keeps the probes of a light node at their minimum. The simulator sends half of its reads each way.

| Option | Result |
| --- | --- |
| Idle partitions for every session | Not built. Each Fetch still confirms one read per quorum on the loop, and five partitions have up to five. |
| Shared quorums as the only path | Not built. They probe all voters, where a light node probes the fastest and hedges. |
| Shared quorums for I/O loops | Built. |
