# Packets and wake-ups per record

## Problem

On 120 two-core machines, a server used 0.30 cores and its machine 0.70. One such server, with 146 Produce and 439 Fetch requests per second, exchanged 2,500 peer frames, so about 4,500 packets
with the acknowledgements. That is up to 90 µs outside the process for each, presumably most of it in the network's tunnel. Within the process, writes to sockets were 14% of the profile, the runtime's poller 9%,
reads 5% and waking the WAL's thread 4%. The rest is flat. So the aim was fewer packets.

## Method

Real processes with TLS ran in a network namespace of their own, on four cores of a busy machine. `ss -ti` gives the segments of each socket with and without data, and the tracepoint
`net:net_dev_xmit` the kernel stack that sends one. Counts vary with the latency, because batches do. CPU times compare only clusters that ran at the same time on the same cores.

| Load | Nodes | Clients |
| --- | --- | --- |
| Light | 10, without TLS | 200 tuned appends/s to 5 replicas, one reader |
| Single | 5 | 300 to 500 appends/s from 16 default producers, three readers: one record per request |
| Batched | 5 | 800 appends/s from 2 default producers, three readers |
| Dense | 3 | 3,000 appends/s from 400 default producers to 900 partitions, 75 consumer groups |

## Result

Packets per record. An *ACK* is a segment without data.

| Load | Peer data | Peer ACKs | Requests and responses | ACKs of servers | ACKs of clients | Sum |
| --- | --- | --- | --- | --- | --- | --- |
| Single, 00061e2 | 23.6 | 2.7 | 8.0 | 0.4 | 1.0 | 35.7 |
| Single, now | 8.4 | 1.5 | 8.0 | 0.2 | 1.0 | 19.1 |
| Light, before this entry | 9.5 | 2.9 | 4.1 | 0.6 | 1.0 | 18.1 |
| Light, now, with 0.2 retransmissions among the data | 9.0 | 2.0 | 4.1 | 0.4 | 1.0 | 16.5 |
| Dense, before this entry | 0.6 | 0.1 | 5.2 | 1.25 | 1.0 | 8.2 |
| Dense, with the change for Fetch | 0.4 | About 0 | 5.1 | 0.76 | 1.0 | 7.3 |

On 120 machines, the first two changes below and unrelated ones took a steady server from 10,200-10,700 TCP segments a second (f087dade) to 9,400-9,900 (1192b05a), and from 0.30 to 0.28 cores.
Those counts include the tunnel's own segments. Each ran once, on different machines.

## What each change gained

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| A link leaves a short read in the kernel | Peer ACKs, batched, three pairs | 1.39, 1.38, 1.39 | 0.11, 0.14, 0.13 |
| | Peer ACKs, single | 1.99, 1.97, 2.04 | 1.49, 1.51, 1.51 |
| | CPU time on loopback, six pairs | | -2.2% to +0.7% |
| `TCP_QUICKACK` off at a Fetch response that took 30 ms | ACKs of servers, dense, at a p50 of 24 to 32 ms | 1.25, 1.29, 1.25 | 0.76, and 0.98 at 40 ms |
| The timer of deferred messages is cancelled when they leave | Context switches, single, two pairs | 20.6, 20.7 | 20.1, 20.0 |
| A heartbeat leaves up to 50 ms early with a small frame | Peer data, single | 8.90, 8.95 | 8.71, 8.68 |
| | Peer data, light, with TLS | 9.79 | 9.09 |

**Short reads.** Linux acknowledges at once when a read empties the queue and two small segments have arrived since the last write. Both ends of a link lead, so an acknowledgement of entries
is often followed by the peer's own entries, and the ACK left a millisecond before the response. With `MSG_PEEK` the queue stays occupied until that response has been written. The costs are one more system call
per read, a reset instead of an orderly close when a process is killed, and 0.2 needless tail loss probes per record at the light load.

The kernel also acknowledges more than one segment of the size that it estimates. Frames of exactly one record keep that estimate at one frame, which is why *single* gains only a quarter.

**Slow Fetch responses.** A request that waits 40 ms is acknowledged alone, and the socket then leaves the mode that delays ACKs. So the next request cost a second one, however fast its response was.

## What went wrong

**The first version of the short reads (9f16d071) could stall a connection.** It retained any read of up to 16 KiB on every peer socket. When that was the end of a long segment, the kernel kept all of it in the
receive buffer: 8,020 queued bytes held 264 KB, the window stayed at zero, and no event followed. Its own test passed at first, and then hung in 4 of 7 runs. Since e41af18c only links retain, and only
two reads of a drained queue, each of at most 8 KiB, until their next write. The next heartbeat therefore ends any stall that a driver's accounting could still cause. The test then passed 600 times with heartbeats and 600 times without.

The first profile blamed the runtime's monitor thread for a third of the context switches. The harness had put `--runtime-dir` on a disk, where a goroutine writes the marker after each sync. On tmpfs, and at a higher priority, that thread had 4%.

## Not kept

| Option | Result |
| --- | --- |
| Short reads on client sockets too | 0.80 and 0.83 ACKs of servers at the dense load, as with `TCP_QUICKACK`, but for a system call per request. |
| `TCP_QUICKACK` off after every slow response | 0.76 and 0.79, as for Fetch alone, and 2.1 peer ACKs instead of 2.4 at the light load. It would delay the requests of a producer with Nagle's algorithm just when responses are slow. |
| Fetch responses spaced by up to 150 ms | Inconclusive. The load that needs it overloaded the four cores, and both variants fell over 11 s behind. |
| One frame for a heartbeat and messages | Not built. They share a packet already. |

## What stands in the way

| Miss | Cause and measurement |
| --- | --- |
| 10.6 peer frames per append at 20 appends/s per node, against 10. It was 11.0 | Entries and their acknowledgements are 8, and the heartbeats of nine links 2.25. Fewer heartbeats would delay the detection of failures and stalls. Those frames need 9.0 packets. At 200 appends/s per node there are 8.6 frames. |
| The dense load is limited by packets | 6.9 of its 7.3 packets per record belong to clients: a Produce and 1.5 Fetch requests with their responses, the producer's ACK, and the ACK of a request that waits over 40 ms. A server can only answer fewer Fetch requests, [which delays readers](fetch-delay.md). The floor sends one request and one response. |
| An idle node takes 15 to 19% more CPU time than 00061e2 | [The profile](wake-up-coalescing.md#an-idle-node-of-the-fourth-release) has no part above 3% of the process. |
