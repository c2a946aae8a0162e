# Storage layout: writing each payload twice or once

## Problem

A shared WAL plus per-partition segments needs one `fdatasync` for all groups, but writes every byte twice. The
throughput goal is about 110,000 appends/s of 1 KiB with 5 replicas on six nodes that share one disk of about
600 MiB/s. That is 550,000 stored records/s, or 537 MiB/s, so only one write per record fits. The main job, however,
is churn: copying and deleting replicas under a light append load. `bench/storagelayout`, which commit 00061e2 still has, measures both sides.

## Options

| Name | Layout |
| --- | --- |
| wal | A 512 MiB WAL of previously written blocks. Per-partition files are written behind in 64 KiB pieces, with writeback started per MiB, and synced by a checkpoint every 4 s or 256 MiB. |
| shared | One write, in arrival order, to fallocated 64 MiB files, with an index per partition. Reads are coalesced and prefetched. Deletion compacts the log. |
| recycled | The best case of shared: it always overwrites old files. Appends only. |
| direct | One write, to per-partition files, with an `fdatasync` per touched file, up to 64 at once. |
| hybrid | As wal, but a partition with at least 64 KiB in a group commit is written as in direct. |

## Method

Each writer has 250 partitions and gets 1 KiB random records with 1,000,000 Zipf keys (s = 1.1). Fixed rates are open
loop. Saturation uses back-to-back 2 MiB commits, and its time includes the final segment syncs. Reads follow
`POSIX_FADV_DONTNEED` and are checksummed. Layouts alternate, and every cell is the range of three runs.

The machine is an otherwise idle 8-core AMD EPYC VM with 31 GiB and ext4 without a journal. A small commit takes
about 0.3 ms. It was measured in two settings:

    go run ./bench/storagelayout -directory /var/tmp                                # fast: the disk as it is
    go run ./bench/storagelayout -directory /var/tmp -duration 2s -stored-mib 1024  # capped: throttled to 600 MiB/s

## Results

Commit latency in ms on the fast disk, as p50 / p99 / p99.9. The rates are one node's share of 60,000 appends/s on
120 and on 12 machines.

| Layout | 1 writer, 2,500/s | 1 writer, 25,000/s | 6 writers, 2,500/s each | 6 writers, 25,000/s each |
| --- | --- | --- | --- | --- |
| wal | 0.26-0.30 / 0.50-1.4 / 1.8-3.5 | 0.27-0.39 / 1.1-3.0 / 2.7-5.0 | 0.59-0.67 / 1.6-1.9 / 2.7-3.6 | 0.66-0.88 / 2.6-8.3 / 3.9-19 |
| shared | 0.28-0.35 / 0.64-1.7 / 1.6-3.2 | 0.53-0.61 / 1.3-2.6 / 3.6-6.0 | 0.71-0.75 / 1.6-2.1 / 2.6-3.9 | 1.1-1.2 / 2.6-4.5 / 4.9-8.7 |
| recycled | 0.27-0.29 / 0.51-1.0 / 0.85-2.3 | 0.26-0.30 / 0.68-2.0 / 2.4-3.7 | 0.54-0.65 / 1.3-1.5 / 2.1-3.2 | 0.68-0.82 / 1.8-3.1 / 2.8-4.7 |
| direct | 0.43-0.51 / 1.4-4.4 / 2.6-9.9 | 6.4-8.9 / 24-29 / 32-39 | 2.5-15 / 61-69 / 80-87 | not sustained |
| hybrid | 0.28-0.29 / 0.72-1.4 / 2.4-3.1 | 0.28-0.35 / 1.2-2.0 / 2.6-4.1 | 0.56-0.65 / 1.6-1.9 / 3.3-3.7 | 0.76-0.87 / 3.0-4.6 / 5.2-6.4 |

Saturation in 1,000 records/s for all writers together. The goal is 550 in the last column.

| Layout | fast, 1 writer | fast, 6 writers | CPU µs/record (fast, 6) | capped, 1 writer | capped, 6 writers |
| --- | --- | --- | --- | --- | --- |
| wal | 178-459 | 671-784 | 6.0-9.2 | 157-184 | **315-317** |
| shared | 192-322 | 852-1,093 | 3.2-4.2 | 179-204 | **610-612** |
| recycled | 1,538-1,880 | 2,190-2,848 | 0.49-0.58 | 648-668 | 652-663 |
| direct | 117-137 | 96-125 | 25-36 | 108-127 | 115-120 |
| hybrid | 282-642 | 654-837 | 5.1-5.9 | 341-352 | 359-362 |

One replica of a node that stores 2 GiB (1 GiB when capped). The median partition has 4.3-4.4 MiB and the hot one
259 MiB. Every deletion freed the replica's size to within 0.1 MiB, by `st_blocks`.

| Partition, layout | Cold read, ms | Disk bytes per byte read | Copy, MiB/s | Copy when capped, MiB/s | Delete, ms |
| --- | --- | --- | --- | --- | --- |
| median, wal | 3.5-4.5 | 1.0 | 624-639 | 390-509 | 2.7-5.4 |
| median, shared | 41-55 | 4.1-4.2 | 77-86 | 80-93 | 4,436-4,842 |
| median, direct | 3.9-4.6 | 1.0 | 435-524 | 387-421 | 5.1-5.9 |
| median, hybrid | 3.5-5.1 | 1.0 | 561-812 | 440-503 | 1.7-3.6 |
| hot, wal | 468-723 | 1.0 | 1,148-1,335 | 590-594 | 44-82 |
| hot, shared | 926-1,153 | 5.8 | 224-244 | 105-106 | 5,295-5,536 |
| hot, direct | 632-708 | 1.0 | 999-1,146 | 589-603 | 49-64 |
| hot, hybrid | 577-804 | 1.0 | 953-1,435 | 582-597 | 58-62 |

## Limits of these figures

- The fast disk takes 2.7 GiB/s of synced writes, and the copy of the hot partition beats the read before it. The
  host probably caches, so "cold" holds only for the guest. That, and the missing journal, favor scattered reads
  and syncs of growing files, which means shared and direct.
- The throttle allows an initial burst, which is why recycled exceeds it. It adds stalls of its own, so capped
  latencies are omitted.
- One writer's saturation varies by 2.6x between runs, for a reason that was not isolated. Tails vary too: wal and
  hybrid do nearly the same work at fixed rates, yet their worst p99.9 is 19 and 6.4 ms.
- Cases are short, copies run without concurrent appends, and only I/O is modeled.

## Choice

**wal is the best layout for churn, and it misses the throughput goal on a 600 MiB/s disk.**

At 2,500 records/s per node, the second write takes 0.4% of such a disk and no measurable latency. In return a
replica copies 5 to 7 times as fast as from a shared log. One capped source with a shared log delivers 80-106 MiB/s,
below the promised catch-up rate of 159 MiB/s (10 GB per minute), and reads 4 to 6 times that much from its disk.
Deleting from a shared log rewrites the whole node: 4.4 s for 2 GiB, so over 4 minutes for 125 GB. Time-based retention
could free the space later at no cost, but not for topics that keep everything.

Two ideas failed. direct writes once but is bound by syncs, and saturates lowest of all. hybrid was expected to recover
much of the second write and gains 14% with six capped writers. With keys spread over 250 partitions, only a few
reach 64 KiB even in a 2 MiB commit. That does not justify a second durability path.

## What the throughput goal needs

Divided by 5 replicas, the capped disk allows 63,000 appends/s with wal, 72,000 with hybrid and 122,000 with shared.
wal already uses the whole cap, so better writeback cannot help. The options are:

1. A disk with at least 1.1 GiB/s. On the fast one, wal allows 134,000-157,000 appends/s.
2. Keeping payloads in recycled shared files and moving them to segments only when the disk is idle, or when a
   replica is copied or deleted. Bursts, and records that expire first, would be written once. This needs a second read
   path and a persistent index, and was not built.

CPU may be the limit before either: see [load-generator.md](load-generator.md) for what the clients alone use.

## The whole system

Two builds repeat the comparison with real nodes: six processes with TLS, 400 partitions of 5, and three alternating runs of 4 to
8 s on AMD EPYC virtual machines. Latencies are in ms, and rates in 1,000 appends/s.

**The upper bound** (49f90e3 with `X_SEG=3`) neither writes nor syncs segments. It has no readers.

| | WAL and segments | No second write |
| --- | --- | --- |
| 32 cores, p99 at 60,000/s | 27, 24, 31 | 30, 26, 29 |
| 32 cores, saturation | 113, 105, 149 | 227, 211, 205 |
| 8 cores, p99 at 25,000/s | 51, 45, 48 | 36, 37, 41 |
| 8 cores, saturation | 125, 135, 123 | 139, 132, 150 |

**Payloads that stay in the WAL** (a961713 with `X_ONCE=1`) is the form that helps one-record batches. Sending large batches straight
to their segment does not, and was left at the model above. The WAL's files come from `fallocate` and are never recycled. A segment
stores 33 bytes per batch. Tailing readers use the entries in memory, and other reads prefetch the merged ranges from the WAL. Consumers,
catch-up and `verify` all work. Restart, repair and freeing space are missing from its 250 lines, so its costs are lower bounds.

| | WAL and segments | Payloads in the WAL |
| --- | --- | --- |
| 32 cores, p99 at 60,000/s with three readers | 23, 33, 20 | 25, 27, 27 |
| Its server CPU time per append, µs | 289, 282, 284 | 283, 271, 283 |
| 32 cores, saturation | 114, 128, 136 | **254, 262, 269** |
| 8 cores, saturation | 108, 109, 105 | 145, 127, 124 |
| 8 cores without TLS, `demo` at 10,000/s: p99 without churn | 10, 13, 16 | 12, 13, 17 |
| p99 while a node with 264 MB is rebuilt | **56, 61, 42** | 215, 268, 242 |
| p99.9 | **111, 82, 67** | 278, 359, 337 |
| Drain, s | 1.6, 1.8, 1.5 | 3.3, 2.4, 2.3 |

Writing once doubles the saturation rate where six nodes share one disk and cores are plentiful. It gains nothing at the
reference rate, and makes the tail under churn three to five times worse, since a copy becomes one scattered read per batch. Deleting
a replica would add compaction to that. Churn is the main job, so **WAL plus segments stays**.
