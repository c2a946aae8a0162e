# The core loop with thousands of busy partitions

## Problem

The [decision for one consensus loop](io-loops.md#decision-the-groups-stay-on-one-consensus-loop) assumed 1.45 µs per batch, from a workload of 96 partitions, in which one visit of a replica
serves 60 batches. A node of a large cluster has 5,000 replicas and gets one record per request. `bench/node --workloads spread --nodes 3 --tls --readers 3` gives each node that load: it
offers 96,000 records/s to 4,800 partitions. The core loop saturated at 28,000 to 35,000, with 26 µs per record.

By the code, one record caused about 18 visits on its three nodes. The leader admitted it, saw its own sync and two acknowledgements, woke for three timers, announced the commit and got two responses.
Each follower appended, synced and applied it. Each visit read about 20 objects, one after another. A program that follows pointers measured this machine:

| Working set | ns per dependent load | Per independent load | With huge pages |
| --- | --- | --- | --- |
| 4 MB | 122 | 7 | 129; 4 |
| 64 MB | 321 | 18 | 184; 17 |
| 256 MB | 383 | 28 | 182; 16 |

## Changes

*Shared* runs had a load average of 30 to 140 on 32 cores, where everything takes two to three times as long. They count the samples of `perf` below the core loop's functions.

| Change | Shared: µs of the core loop per record |
| --- | --- |
| None | 41; 43 |
| All below but the peer sockets, alternating with the first row | 24; 21 |

| Change | By itself |
| --- | --- |
| Ready replicas, the receivers of messages, expired timers, evictions, proposals and reads are prefetched eight at a time, one level of pointers after another | Not separated from the next two rows. With them, 26 µs became 25 in runs at load averages of 40 and 170, which proves nothing |
| A timer whose deadline has moved only changes its heap element, and the heap holds the keys | |
| An idle partition of a fetch session is its own listener: one allocation instead of six. A replica compares one quorum digest for all of them | 50 allocations per record became 41 |
| From 1,000 applied entries/s, a leader waits 200 ms for an append to carry its commit index, instead of 20 | 25 µs became 23, in one pair of runs |
| The Raft log's arrays double, and busy proposal queues keep their capacity | 96 partitions: 1.95, 2.04 and 1.98 µs per batch became 1.73, 1.90 and 1.65 |

Three later changes were measured together: a frame processes its replicas once 64 are ready, a sync only marks its replicas, and a busy leader's first retry waits 200 ms, because
retries of late responses added to the overload. The loop's time went from 24.8 and 22.8 µs to 23.4 and 22.4, and that of all three nodes from 145 and 155 µs to 131 and 130.

Prefetching is now a fifth of the loop's time. A replica's objects cover about 80 cache lines on 15 pages, so it probably waits for page walks.

## Result on a dedicated machine

5bf9be2 and 71879d7, which lacks the peer loop and those three changes, ran alternately. The host withheld the cores for 6 to 200 s per run, so these runs show no gain and exclude none.

| Workload | Before | After |
| --- | --- | --- |
| `spread`: thousand records/s | 45; 64; 38 | 55; 42; 36 |
| Its CPU time per record on all nodes, µs | 160; 120; 178 | 147; 161; 168 |
| One node, `batches`: thousand/s | 436; 574; 299 | 465; 379; 484 |
| One node, `bytes`: MB/s, with the WAL's copy overlapping its writes | 1,177; 1,936; 1,619 | 1,695; 1,457; 1,923 |
| One leader at 30 ms through a proxy: MB/s, from the CPU time | 488; 617; 558 | 596; 441; 565 |

A second campaign had 5bf9be2 and d56f358, with all changes and with the features that landed meanwhile. The host withheld the cores for 189, 14 and 68 s before, and 101, 2 and 47 s after.

| Workload | Before | After |
| --- | --- | --- |
| `spread`: thousand records/s | 36; 55; 55 | 30; 68; 64 |
| One node, `batches`: thousand/s; the aim is 712 | 349; 599; 662 | 505; 553; 525 |
| One node, `bytes`: MB/s; the aim is 2,720 | 1,171; 2,242; 2,502 | 2,180; 2,151; 1,668 |

In the two better pairs `spread` gained 16 and 24%, but `batches` lost 8 and 21%, and `bytes` 4 and 33%. So overlapping the WAL's writes has no measured gain. The loss of `batches` is not explained,
and did not recur on the shared machine at a load average of 20: 436, 432 and 414 thousand/s became 448, 489 and 429. There the core loop had 19% of the samples before and 18% after, of which
prefetching the ready replicas took 1.2 points, and no function of the new features reached 0.3. `bytes` was not repeated.

**One core loop so carries at most two thirds of the 100,000 records/s that a node of 30 gets at 1 GB/s, if every batch has one record.** That reverses the earlier decision: this load
needs several consensus loops, or batches of two records or more. [Lanes](lanes.md) have since given the one loop several cores.

## Peer sockets

A node of a large cluster has up to 16 peers, so its frames stay below the 64 KiB at which they leave the loop. At 100 MB/s, 130 MB/s pass its peer links, which by the profile of large
frames cost about a third of a core, before the system calls. This is an estimate: three nodes cannot show it. The sockets now belong to a strand, which moves to a loop of its own when the core loop is 70% busy without
the Kafka connections. It has its own loop so that no frame waits behind a client's request. A light node makes the same system calls as before.

## What failed, or was not built

| Idea | Result |
| --- | --- |
| The longer commit delay on every node | Three seeded tests failed: two of full disks and one of a follower's uploaded segments. In the first two, the changed timing led to a cluster in which no disk had room for the drain; the third was not examined. A light node gains little, so it keeps 20 ms. |
| Huge pages for the heap | With `MADV_COLLAPSE` every second, 31 and 28 µs per record became 22 and 22. But their first use took 12 µs per 4 KiB on this virtual machine, against 2.5: a stall of 6 ms per page. The tail was not measured, so that is left to the machine's setting. |
| An I/O loop reads requests of up to 256 KiB itself, without a goroutine | `bytes`: 4.6, 4.7 and 4.7 ns per byte became 4.8, 4.9 and 4.2. Dropped. |
| CRC-32C with AVX-512 | klauspost/crc32 has the code, but disables it. |
| Several consensus loops | Not built. The loops could share the WAL and the links, but the heartbeat digests, read probes and admission would have to span them. |

## 10,000 partitions beside 400

The aim is a p99 of at most twice that with 400 partitions, at 40 MB/s. `bench/node/partitions.sh` measures both, for long enough to include checkpoints.

A profile showed one periodic burst on the core loop. The maintenance pass took 33 ms of each second in steps of 1.6 ms, with pauses of 1 ms, so for 50 ms the appends had two fifths of the loop.
A node that applies 1,000 entries/s now spreads the pass over 600 ms, in steps of 64 replicas. An idle node keeps the few large steps, and one that must give up its leaderships too.

Two commits ran alternately on a quiet 32-core machine: three nodes on one disk, with default clients and three readers. The second has the spread pass, but also other work, including the end of
an experimental policy for the I/O loops. So the table does not show the gain of that change alone. Latencies are in ms.

| | 4407b93c | fcbedb78 |
| --- | --- | --- |
| 400 partitions: p50 | 12.3; 11.5; 10.8 | 9.8; 10.0; 9.1 |
| p99 | 21.3; 20.1; 18.6 | 17.3; 17.5; 16.3 |
| p99.9 | 26; 25; 21 | 20; 21; 19 |
| 10,000 partitions: p50 | 14.1; 13.1; 11.9 | 12.7; 13.0; 12.0 |
| p99 | 76.7; 71.9; 23.8 | 34.8; 27.1; 23.8 |
| p99.9 | 109; 176; 33 | 52; 38; 44 |
| **Ratio of the p99s; the aim is 2** | 3.6; 3.6; 1.3 | **2.01**; 1.55; 1.46 |
| CPU seconds of a node, with 400; with 10,000 | 24; 103 to 107 | 31 to 33; 103 to 107 |

The aim holds in two runs, and is missed narrowly in one. Both p99s include the clients' linger of 10 ms, which lowers the ratio, and the measured times are 15 and 45 s.
The slow seconds come in runs of 3 to 11, which a pass in every second cannot explain. Checkpoints, the shared disk and [the collapse of the heap](huge-pages.md#the-stalls-measured) could. The cause was not traced.

| Tried, on the shared machine | Samples in two runs each |
| --- | --- |
| The pass prefetches eight replicas and their machines | 814 and 863 became 801 and 826. Dropped. |
| The producers of eight ready replicas are looked up together | The lookups went from 423 and 540 to 364 and 362, but the iterations from 7,130 and 7,637 to 7,635 and 8,137. Dropped. |

The client has a share in the ratio too. franz-go visits every partition for each request, so its 16 producers and three readers took 4.5 cores at 10,000 appends/s, against 2.3 with 400 partitions.
The three nodes took 3.5 against 2.4.
