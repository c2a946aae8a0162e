# Workloads other than the reference

## Problem

Tuning had used 1 KiB records, 16 producers and three readers. This survey looked for cliffs elsewhere, and checked that a
node stays under 1 GB. It found three faults: catch-ups under overload, the memory of TLS connections, and repeated disk reads.

## Setup

Six `serve` processes and the clients shared one 8-core AMD EPYC virtual machine and one ext4 disk. Topics had 5 replicas, and
connections were plaintext, unless stated. `dd` wrote 1.8 GB/s and read 3.1 GB/s with direct I/O. Five replicas write each byte
twice, so the **disk limit is about 180 MB/s of appends**. The saturated disk varied from 1.4 to 3.0 GB/s within half an hour, so
only alternating runs are comparable. "Cold" means after `drop_caches`; the host may still have had the blocks.

`bench` sends no compressed batches and no values under 24 bytes or of 1 MiB. Rows without a command therefore used a temporary
client, which is not in the repository. It sent prebuilt, non-idempotent batches in a closed loop, one partition per connection.
It checked error codes and that fetched offsets are dense, but not contents. "64 x 5" is 64 connections with 5 requests in flight each.

## Survey

One run of at most 20 s each, before the changes.

| Workload | Figure | Limit | Change |
| --- | --- | --- | --- |
| 16-byte records, 1,000 per batch, 64 x 2 | 6.5 million/s, 157 MB/s | Disk | |
| 1 MiB records, 12 x 1 | 222 MB/s, p99 86 ms | Disk | |
| One synchronous producer, 1 KiB | 825/s, p50 1.1 ms, p99 3.3 ms | Two round trips (0.5 ms for a lookup) and a sync | |
| One 1 KiB record per request, 6,000 x 1 | 49,000/s, 304 MB resident | CPU: 64 x 5 reach 47,500/s | |
| The same at 10,000/s | p50 4.5 ms, p99 22 ms | | |
| One partition, one record per request, 64 x 5 | 51,000/s, p99 14 ms | As for 64 partitions | |
| One partition, 500 KiB batches, 8 x 5 | 262 MB/s | Disk, then at 3.0 GB/s | |
| 64 KiB of JSON per batch, 64 x 2: none, gzip, snappy, lz4, zstd | 223, 122, 159, 144, 103 MB/s stored; 0.22, 0.91, 0.72, 0.68, 0.81 million records/s | Disk without a codec, else CPU | |
| The same with one record per batch, 64 x 5 | 47,500; 56,600; 52,100; 50,800; 52,800/s | CPU per request | |
| `bench --rate 2000 --readers 100` | Append p50 32 ms, p99 126 ms; with 3 readers 3.2 and 9.8 ms | CPU, of which the nodes get 3.4 cores | Rejected, below |
| 100 tailing readers of one partition, 2,000 appends/s, leader on two cores | 29,000 fetches/s; append p50 4.0 ms | Leader's CPU | Rejected, below |
| Cold backlog, one consumer: 48 partitions; one | 1,675; 725 MB/s | 3,100 MB/s; one 1 MiB fetch at a time | |
| Cold backlog, four consumers | 2,246 MB/s in total; each byte read from disk 4.3 times | One disk read | **1.9-2.1x** |
| Cold backlog beside 5,000 appends/s | 389 MB/s; append p99 from 6.8 to 14.8 ms | Pacing | |
| Consumer 3 s behind 66 MB/s on 48 partitions; 50 MB/s on one | Keeps its distance; 38%; 91% of its bytes come from disk | No disk read | Accepted, below |
| Lookup by timestamp, 42 MB per partition: 1 x 1, warm or cold; 48 x 1 | p50 0.5 ms, p99 1.9 ms; 21,500/s | Two round trips; CPU | |
| `append`, `read`, `verify` of one record | 30, 27, 28 ms | A usage error takes 20-24 ms | |
| `append`, `read`, `read --json` of 5 million 16-byte lines | 3.4, 1.2, 4.8 s | Client: the nodes use at most one core | |
| `append`, `read` of 525 MB in 1 KiB lines: one partition; `--spread` over 400 | 3.8, 1.4 s; 4.0, 0.85 s | Disk: 2.9, 0.17 s | |
| `verify`: 9.3 GiB in 240 cold replicas; 5.2 GiB in 4,020 | 3.0 s; 4.2 s | Disk: 3.2 s; 1.8 s | |
| Overload: 1 MiB batches, 1,200 x 5 | 161 MB/s, 800 MB resident, 2,340 catch-ups | No catch-up | **Window** |
| 1,800 connections that fetch and stop reading | 261 MB resident; another consumer gets 1,325 MB/s | 1 GB | |
| 1,800 that read 1.3 MB/s each | 259 MB resident; another consumer gets 74 MB/s; 27 were disconnected | 1 GB | |
| Overload: 16,000 TLS connections to one node, 64 KiB batches, with the window | **1,419 MB resident** | 1 GB | **770 MB** at the new connection limit |

## Overload started thousands of catch-ups

Each leader appended all that the Kafka server admitted, up to 48 MiB of large batches. A node holds the uncommitted entries of
five other leaders too. That exceeds the 96 MiB up to which leaders keep entries for a follower, so any lag ended in a catch-up.
Leaders also held proposals at the same disk backlog at which followers drop entries.

Now a node has at most 4 MiB of uncommitted proposals beyond about 64 KiB per partition, and partitions take turns. This window
also pauses at a quarter of the disk backlog limit, and shortly before the WAL budget.

300 x 1 with 1 MiB batches for 6 s, in three alternating runs. Another client appended 1 KiB to another topic. Catch-ups exclude
the four that form the controller group.

| | No window | 8 MiB | **4 MiB** |
| --- | --- | --- | --- |
| Catch-ups | 793, 940, 752 | 15, 0, 23 | 0, 0, 0 |
| Dropped Raft messages | 14,202; 13,383; 13,912 | 3,360; 1,605; 3,151 | 1,133; 1,010; 607 |
| Cores used by the nodes | 5.6, 5.4, 5.3 | 4.2, 3.9, 4.1 | 3.7, 3.6, 3.5 |
| Peak resident MB | 600, 594, 669 | 583, 587, 517 | 561, 410, 435 |
| MB/s | 148, 147, 152 | 139, 155, 161 | 138, 146, 173 |
| Large append p99, s | 4.7, 4.5, 4.5 | 7.3, 5.8, 6.5 | 5.5, 7.0, 3.9 |
| Small append p50, ms | 712, 776, 523 | 170, 113, 203 | 106, 109, 114 |
| Small append maximum, ms | 3,578; 3,183; 2,845 | 491, 308, 924 | 804, 270, 260 |
| One partition alone, 500 KiB batches, MB/s | 155, 148, 160 | 140, 148, 167 | 133, 142, 161 |

Wrong guess: that the window alone would suffice. A quorum opens it, so the slowest two disks fell behind until they dropped
entries. Without the pause, windows of 16, 8 and 4 MiB gave 803, 33 and 0 catch-ups in single runs of 8 s. At 4 MiB, adding the
pause took dropped messages from 4,102 to 803, and the small append's p50 from 486 to 205 ms (one run each).

The cost is that a node commits about 4 MiB of large batches per commit latency. By calculation that is 200 MB/s at 20 ms, and
50 MB/s at 80 ms. A group without a quorum can delay the large batches of others by 1 s for each window that it fills.
`bench --rate 60000 --readers 1` had a p99 of 187 and 277 ms before all changes, and 164 and 231 ms after.

## TLS connections exceeded the memory limit

`crypto/tls` keeps its input buffer for the life of a connection, and doubles it while it holds parts of two records. Reads now end
with a record. With 10,200 connections to one node, in three alternating runs:

| | Before | After |
| --- | --- | --- |
| Peak live heap, MiB | 759, 730, 750 | 536, 531, 539 |
| Peak resident MB | 982, 960, 965 | 770, 768, 769 |
| MB/s | 87, 87, 93 | 113, 106, 122 |
| `BenchmarkFrames/tls`, 1 MiB, ms | 1.50, 1.49, 1.53 | 1.48, 1.51, 1.64 |

That saves 21 KB per connection, which is too little for 16,384 of them. The limit is now 10,240.

The highest figure since is 822 MB. It came from all of these at once, with TLS: 10,000 producers on one node, 300 with 1 MiB
batches, 24 with 16 MB batches, 600 stalled and 300 slow fetch connections. No append failed. In plaintext, pausing a node for 3 s
under overload gave 803 MB and two REQUEST_TIMED_OUT. These are measurements: the individual budgets add up to more than 1 GB.

## Consumers that replay together read the disk repeatedly

Every large read freed its cached pages, which the next consumer then read again. A read that starts before the end of the previous
one now reveals a second consumer, and the next eight reads keep their pages. A single consumer, a copy and a scrub still free them.

1 GB in 48 cold partitions of 3 replicas, three alternating runs:

| | Before | After |
| --- | --- | --- |
| Four consumers, total MB/s | 2,903; 2,445; 2,485 | 5,381; 4,574; 5,275 |
| Disk reads per stored byte | 3.0, 2.8, 3.0 | 1.0, 1.0, 1.0 |
| One consumer, MB/s | 2,201; 1,576; 1,643 | 2,369; 1,903; 2,164 |

A consumer that is more than two checkpoints behind still reads from disk. That adds one sequential read to ten writes of the same
byte, and its fetches on the hot partition had a p99 of 6 ms, so it was left.

## Rejected: fewer read rounds for many readers

Tailing readers fetch again at once, so 100 of them use all CPU time at any append rate. Commit 6107aad, which the next one reverts,
pauses between read confirmations for each waiting reader. The table has medians in ms, over three runs (two at 500 µs).

| Pause per reader | One partition: append | Fetch | `bench --readers 100`: append to reader | Append by another process |
| --- | --- | --- | --- | --- |
| **None** | 3.8-4.6 | 3.0-3.1 | 51-58 | 15-17 |
| 250 µs | 1.6-1.9 | 25 | 49-59 | 15-16 |
| 500 µs | 1.7-1.8 | 50 | 41-43 | 10 |

On one partition, appends gain 2 ms and every read loses 22 ms. With 400 partitions, only the pause that doubles that loss helps.
Fetch sessions would shrink each request, and were not tried.

## Remaining weaknesses

- Kernel socket buffers are outside the limit. The first overload run, with default send buffers in the client, put the shared
  kernel under TCP memory pressure for 19 s. It gave 89 MB/s, 251 retriable errors and 370 requests on failed connections. With
  128 KiB send buffers there was no error, but the machine's sockets still held 1.7 GB. The first case was not repeated with the window.
- While response memory is contended, readers at 1.3 MB/s can be disconnected, although the limit is 256 KiB/s. The likely cause is
  that Linux wakes a writer only when a third of its 4 MiB send buffer is free.
