# A node on several cores

## Problem

On 8 cores a saturated node used 1.3, and four processes on the same cores took four times its requests. One loop did the sockets,
TLS, decoding, consensus and a copy of every byte, and one goroutine wrote all segments. Moving the sockets off that loop had been
tried [in the other direction](kafka-on-the-loop.md): a wake-up per request costs more than the request, so small and idle nodes must keep one loop.

All figures are from `bench/node` on tmpfs, on AMD EPYC virtual machines with 32 cores. *Quiet* runs alternate two commits three times on an otherwise
idle machine. *Shared* ones ran at a load average of 30 to 90, so only their CPU times and profiles mean much.

## Result

Quiet, medians of three, 8 cores for each node. *Before* is the last release with stage timings. Ranges are in parentheses.

| Workload | Before | After | Four processes before | After, over those | Aim | Cores used |
| --- | --- | --- | --- | --- | --- | --- |
| Thousand requests/s | 53 (49-56) | 222 (210-225) | 210 | 1.06 | 0.9 | 5.5 |
| Thousand one-record batches/s | 185 (182-218) | 520 (517-587) | 791 | **0.66** | 0.9 | 4.2 |
| MB/s in 64 KiB batches | 1,084 (491-1,236) | 2,309 (2,188-2,399) | 2,269 | **1.02** | 1.2 | 6.2 |
| MB/s to one partition | 469 (452-500) | 1,455 (1,443-1,495) | | | | 5.6 |
| Three nodes with TLS: requests | 96 (89-100) | 170 (158-181) | | | | 7.8 of 24 |
| Batches | 295 (262-308) | 510 (459-545) | | | | 10.5 |
| MB/s | 895 (535-925) | 1,297 (1,203-1,455) | | | | 19 |
| MB/s to one partition | 337 (320-361) | 757 (752-788) | | | | 10 |

The four processes are from an earlier quiet run. Three nodes of two cores, at 2,320 requests/s with TLS and a reader, took 704 to 739 µs of CPU time per request
before and 623 to 671 after. Their p50 went from 0.61-0.65 ms to 0.56-0.60, and they idle at 0.012 cores in both.

Apache Kafka ran only once, shared, on three nodes of three cores with TLS, no fsync and a warm-up of 10 s, which is short for so few cores: 10,000 requests/s,
84,000 batches/s and 210 MB/s, against 57,000, 299,000 and 635. That is no proof for 8 quiet cores. Disks, durable Kafka and the tail of eight nodes on one machine were not compared.

**A replay of synced segments became slower,** from 5.3 to 2.9 GB/s on a quiet tmpfs. A faster node has synced more of the run, and synced bytes are read
directly: two at a time, and now also within the [bulk window](disk-scheduling.md), which takes about a second to open. Shared, on 4 GB each:

| Variant | MB/s |
| --- | --- |
| The last release | 2,964; 2,698 |
| Two direct reads | 1,735; 1,869 |
| Two times the buffer scale, as now | 1,965; 2,446 |
| Two direct reads, with the window held open | 2,377; 2,819 |
| Both | 3,094; 2,898 |

Reads now [bypass the window](disk-scheduling.md#reads-on-an-idle-node) while the node commits nothing.

## Decision: the groups stay on one consensus loop

| Workload | What limits it | Would more consensus loops help? |
| --- | --- | --- |
| Requests | Met. Of 25 µs per request, the core loop takes about 4 (shared), so it is near its limit too | Only above the aim |
| Bytes | 2.7 ns of CPU time per byte allow 3.0 GB/s on 8 cores, and the aim is 2.7. The WAL's thread takes 0.56 ns (shared), so it is about saturated, and the core loop 0.18 | No. Write large batches once, or overlap the WAL's copy with its write |
| One-record batches | The core loop, at 1.45 µs per batch (shared): at most 690,000/s, and the aim is 712,000. Three nodes reach the same rate as one, since each applies every batch | Yes |

So sharding would serve one figure. A node of the dense cluster (1 GB/s, three replicas, 30 machines) applies 100,000 batches/s even if each has one record, which
is a fifth of today's rate. That does not justify new disk and peer formats, and a multiple of the syncs and frames. The loop needs about a quarter less time per
batch instead. Its profile is mostly cache misses: the producer table 11%, segment buffers 13%, admission 18%, accepting proposals 10%, finishing them 13%, the rest
of applying 9%, and encoding the WAL 7%. A `Proposal` spans five cache lines, which five passes visit. Shard only if a real workload exceeds 400,000 batches/s per node.
Thousands of partitions proved far more expensive, and led to [lanes](lanes.md).

## Options for the connections

| Option | Result |
| --- | --- |
| A fixed number of I/O loops, from the cores | Not built. Eight nodes that share 32 cores, and every lightly loaded large machine, would pay two wake-ups per request. |
| I/O loops whose epoll descriptors nest in the core loop's while the load is low | Not built. One more `epoll_wait` per event, and a timer descriptor per loop. |
| Strands: serial queues that a pool assigns to the core loop or to an I/O loop | Built. A strand on the core loop calls the core directly, as before. |

A move changes one pointer. A socket follows its strand when its reader next waits, so idle connections cost nothing. Until then the old loop
reports its events, for which the socket's state became atomic. The tests of `api/kafka` run twice: on one loop, and while strands move every 3 ms.

| Race | Fix |
| --- | --- |
| `IsSealed` of a confirmed read | `partition.Reader` has it as an atomic. |
| `isAbandoned`, which the core calls | The abandonment state has a mutex. |
| `Previous.Err` of a proposal | Only the core loop reads it before the outcome. |
| The set of connections | One per strand. |
| The check for a closed socket before an append | Found on the way. If a strand checked and then queued, the client's next connection could overtake. The strand now queues and then checks, once per connection and batch, and the core checks by itself if it is faster. |
| A long poll woke in the middle of an iteration | Found by a test. Responses had one partition of four. The wake-up now follows the iteration. |

## What each change gained

| Change | Measured | Before | After |
| --- | --- | --- | --- |
| Strands and I/O loops | Quiet, 8 cores: thousand requests/s | 56, 52, 58 | 212, 230, 270 |
| | Thousand one-record batches/s | 214, 195, 229 | 447, 449, 459 |
| | MB/s in 64 KiB batches | 466, 1,126, 1,207 | 1,211, 1,324, 1,235 |
| | Three nodes with TLS: the same three | 86; 281; 862 (medians) | 176; 422; 995 |
| Segments reference commands, and have up to four writers | Shared, 64 KiB batches: ns/B on the core loop | 0.64 | 0.18 |
| The WAL checksums its copy instead of the source | Shared: ns/B of the checksum and the copy | 0.41 | 0.23 |
| Loads of the next 32 entries overlap; the WAL's list of parts is not copied | Shared, small batches: CPU time of the core loop over that of the connections | 0.80, 0.75 | 0.66, 0.68 |
| The admission pool follows the rate and the round trip, with all of the above | Shared, one leader at 30 ms through a proxy, once: MB/s | 90 | 347 |
| `ppoll` bypasses the scheduler, whose monitor thread it woke | Shared, 2 cores, light load with TLS and a reader: µs per request. The last release took 241, 242, 251 | 256, 272, 281 | 222, 234, 237 |
| The soft memory limit follows the machine | Shared, once: six nodes create 140,000 partitions of 3 replicas | Stalls of 24 to 37 s from 120,000 on | All are created; the worst append took 5.3 s |

The first core to read a record that another core has written pays for it, whatever it does with it: the WAL's checksum ran at 3.4 GB/s as the first reader, and at 11 as the second.

A reference retains the whole frame in which a follower received its command. A slow partition could so pin a second of the busy ones' traffic.
Writing such logs early would have added writes, so a sweep copies what a log still holds after 32 to 64 MiB (times the buffer scale) of other appends.

These gained nothing that could be measured:

- `GOGC=400`. The collector's share fell from 8% to 3%, and the connections' rose as much.
- Reading ahead on peer connections. It removes a limit of one frame per pass of the core loop, which a test shows, but the shared machine ran out of cores first.

Peer sockets stayed on the core loop at first. Frames of 64 KiB or more already leave it, and smaller ones took 9% of a node's CPU time under one-record requests.
They now [leave a loop that stays busy](many-partitions.md#peer-sockets). [Kafka](node-beside-kafka.md) has since run on the quiet machine.

Not measured: more than 9,968 connections, because the test machines allow 20,000 descriptors; and a real round trip, because their kernel lacks the
queuing disciplines. A real link also carries at most the maximum of `net.ipv4.tcp_wmem`, by default 4 MiB, per round trip: 140 MB/s at 30 ms.

## The cost at a medium load

The [local benchmark](disk-scheduling.md#writeback-of-segments) took 35% more CPU time than with 00061e2. Its eight nodes take 2,500 appends/s each, which keeps a single loop 75% busy, and so starts the I/O loops.
Three alternating runs of 10 s without churn, on a quiet machine:

| | Cores of all nodes | p50, ms | p99.9, ms |
| --- | --- | --- | --- |
| 00061e2 | 9.7 to 10.0 | 3.6 to 3.8 | 13 to 17 |
| e64a86b | 13.2 to 13.8, of which the I/O loops have 4.7 to 5.3 | 3.1 to 3.8 | 10, 11, 19 |
| Both with `GOMAXPROCS=2`, which has no I/O loop: 00061e2 | 9.7 | 3.5 to 3.7 | 15 to 17 |
| e64a86b | 9.3 to 9.5 | 3.9 to 4.1 | 14 to 16 |

So the I/O loops are the whole difference, and buy about 0.5 ms of p50 with half a core per node. The threshold stays: only a machine with spare cores has them, and without them the p50 is above the last release's.

Commit 6889a4c7, which f88cb05b reverts, started the I/O loops only above 90% busy, or once passes of over 1 ms took half of the time. Three alternating runs on the quiet machine, with 8 s of steady state and two rebuilds.
The second run at 70% had 22% steal.

| Threshold | User and system time of the median node, % of a core | Core loop busy, % | Steady p50; p99.9, ms | Churn p99.9, ms |
| --- | --- | --- | --- | --- |
| **70%** | 148, 111, 161 | 44, 49, 36 | 4.6, 11.4, 3.8; 18, 61, 14 | 28, 49, 28 |
| 90% or long passes | 114, 114, 111 | 71, 71, 69 | 5.1, 5.0, 5.0; 22, 22, 21 | 31, 41, 107 |

The saturated rates of one and three nodes did not differ beyond their spread. With 70% (eed68f88), one node took 253, 214 and 225 thousand requests/s, 722, 606 and 677 thousand batches/s, and 1,870, 2,022 and 2,018 MB/s.
With 90% it took 259, 250 and 286; 726, 777 and 851; and 1,943, 2,055 and 2,257. Those runs lasted 2 s.

I expected short passes to cost no latency, but the single loop saved 26% of the CPU time for 20 to 50% more at p99.9. Latency comes first, and those cores were idle.

**So the aim of no additional CPU time at this load is missed, because a request crosses two more threads.** With two I/O loops forced on one of three nodes, at 4,000 appends/s on shared cores, that node took 238 µs and 2.6 context switches
per append, against 169 and 1.0. Of the added samples, 57% were in the runtime's scheduler and its futex calls, and 17% in the reads' confirmation on the I/O loops. At 6,000/s, none, one and two loops took 90, 118 and 141 µs, in one noisy run each.
Loops that block in their own `epoll_wait` would save the scheduler's part but not the wake-up, and were not built.

## Details: Event loops

The *core loop* owns all consensus state, and never blocks. Each connection has a reading and a writing coroutine. They leave
their loop for TLS handshakes, for anything else that blocks, and for 64 KiB or more of data.

Connections belong to *strands*: serial queues that can move between loops. At light load all strands run on the core loop, because waking
another thread costs more CPU time than a request does. When that loop is 70% busy, the Kafka connections move to as many *I/O loops* as the load needs,
and return 2 s after it falls. An I/O loop decrypts, decodes, validates and answers, and passes its requests to the core loop in batches.
If the core loop stays that busy, the peer sockets move to a loop of their own.

An input only changes memory and marks its replica as ready. An iteration then takes the output of every ready
replica, and ends with one frame per peer and one WAL commit. Inputs that arrive during an iteration form the next
one, so batches grow with load. Thousands of replicas exceed the CPU's cache, so the loop prefetches eight at a time.

An idle group has no timer and sends nothing. Each pair of nodes exchanges one heartbeat, with a digest of the
(group, term) pairs that the sender leads. After a mismatch the sender lists them, and followers of a missing pair
start an election. Periodic timers fire at multiples of 200 ms on the wall clock, so that an idle process wakes
up about five times a second.
