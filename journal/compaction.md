# Compaction through the Raft log

## Problem

Connect, Streams and MirrorMaker 2 create compacted topics. In Kafka each replica compacts its own files at its own time. Here catch-up, repair
and `verify` need identical files, and a replica that cleans alone can miss a tombstone and keep the deleted key.

## Decisions

| Question | Choice | Rejected, and why |
| --- | --- | --- |
| Who filters | The leader. The batches that remain are Raft entries | Each replica: the bytes would depend on the release of a codec. A file copy: it is cheaper (below), but the replacement would need a second commit protocol and a second repair path |
| Key map | 96 bits of a keyed hash, open addressing, 64 MiB | A map of keys: no bound on memory |
| More keys than fit | Spill the hashes into 256 buckets, and turn each into marks in a bitmap | One rewrite per map, as in Kafka: each would send the whole compacted part through the Raft log again. Refilling the map and reading again, the first design: quadratic. Sorted runs: they need a sort and a merge, and the order is of no use |
| A change of leader | The pass reports its progress through the log, the next leader continues the staged file, and a node keeps its map. The range halves after five attempts without progress | A range that follows the age of the leadership: each change would cost a small pass over the whole compacted part. Sending the map: it is 64 MiB, and a crash loses it. Continuing on a follower that forwards its chunks: only the leader knows when to pause, and a chunk could cross a recovery |
| Tombstone age | From the pass that first covered it, in the replicated state | A field in the batch header, as in Kafka: it needs a rewrite only to store a time |
| Policy changes | The controller confirms the policy before each replacement | The leader's view: an isolated leader would compact records appended after a change to `delete` |
| Removed ranges | One empty batch on disk, which reads omit. The last record stays | Sending it, as Kafka does. See "Clients" |

## Measurements

All are from a machine shared with other work (load average 40 to 90 on 32 cores), on 2 pinned cores. No quiet run exists.

`BenchmarkPasses`, 2 million keys in 4 million records, MB of log per second. The heap was 73 to 80 MiB. A pass read 2.02 times the log and wrote half.

| Change | Uncompressed | LZ4 | Zstandard |
| --- | --- | --- | --- |
| First version. Lookups in the map took 9.2 of 21 s of CPU | 65 | 25 | 10.5 |
| Hash a batch's keys first and touch their slots, so the cache misses overlap. Lookups took 1.8 s | 100 | 41 | 13.4 |

A fast path for one-byte varints was not measured by itself.

With 100 million keys in 200 million records of one-byte values (2.8 GB), the run was stopped unfinished after 21 minutes of CPU and 47 GB of reads. Its
resident memory had peaked at 231 MiB. So memory is bounded, but the time is quadratic: each map of 3.1 million keys hashes all earlier records again.

With the spill file, one run each, on a machine with a load average of 30 to 55:

| Keys | Storage | Time | Per million keys | Peak resident memory | Reads and spill, over the log |
| --- | --- | --- | --- | --- | --- |
| 6 million | Disk | 10.1 s | 1.69 s | 177 MB | 4.5 |
| 60 million | Disk | 75.1 s | 1.25 s | 177 MB | 4.3 |
| 10 million | tmpfs | 10.3 s | 1.03 s | 181 MB | 4.5 |
| 100 million | tmpfs | 113.2 s | 1.13 s | 177 MB | 4.3 |

In a test whose leaderships end after reading a fifth of the log, which is before the first command of the first design, a log of 1,000 records takes about 110 leaderships with a
map that holds all keys, and about 440 with one that holds 24. Most of those go to halving the range again, because a finished pass forgets it.

`bench/compaction` with 4 million keys in 854 MB, while the three nodes entered maintenance in turn, at a load average of about 200. One run each:

| Maintenances | Interrupted passes | Result |
| --- | --- | --- |
| One per 3.2 s | 9 | Compacted in 59 s, with the expected records |
| One per 0.9 s | 138 | Unfinished after 240 s. Five passes had covered a part of the log |

`churnlog verify` found identical replicas after both.

Each new leader then abandoned the staged file and mapped the keys again. Three changes removed that; they were not measured separately:

- A report precedes each long rewrite, with a digest of the policy and the time of the plan. A leader that agrees with both appends to the staged file.
- A node keeps an interrupted pass for 30 s. Its map stays valid while the unfiltered segments are unchanged.
- With only those two, a test with three rotating leaders never finished: a run of removed records produced no chunk, and a search for a removable record
  restarted at its segment. A resumed pass now commits such a gap every 4 MiB, and remembers how far it has searched.

The same log under `partition transfer-leader` every 0.9 s, at a load average of about 85, took one pass of 75 s and 73 interruptions. It wrote 475 MB, so nothing twice,
and the three nodes read 5.1 GB. A leader starts at its next one-second check, which wastes about half of such a leadership. Allowing five attempts instead of two before
halving costs three more leaderships per pass where no leader ever returns.

SHA-256 of the keys was a fifth of a pass's CPU time. CBC-MAC with AES takes 25, 46 and 69 ns for keys of 8, 24 and 36 bytes, where SHA-256 takes 92 to 105 ns. From 48 bytes SHA-256 stays.

`bench/compaction`, the same keys in a log of 426 MB, one replica, MB/s. The last two rows alternated. The ranges overlap.

| System | Runs |
| --- | --- |
| churnlog, which built a chunk only after the previous one had committed | 39.3, beside 45.7 for Kafka |
| churnlog, which builds the next chunk during the commit | 60.9, 60.0, 55.7 |
| Kafka 4.4 | 48.6, 55.1, 57.1 |

With three replicas on the same 2 cores, and 2,000 appends/s to another topic. Latencies are before, during and after the pass, in ms:

| Chunk | MB/s | p50 | p99.9 |
| --- | --- | --- | --- |
| 256 KiB | 21.4 | 7.8, 16.0, 8.6 | 57, 118, 32 |
| 256 KiB | 29.8 | 5.9, 9.8, 5.8 | 34, 33, 29 |
| 64 KiB | about 10 | 9.1, 18.4, timeout of the run | 131, 107, timeout of the run |

A pass raised the median by 70 to 100% on these shared cores. The tails are within the machine's noise. Smaller chunks only slowed the pass.

The same with `bench/compaction/run.sh` on an otherwise idle machine of 32 cores, whose one disk holds all three replicas. Latencies are before and during the pass:

| Chunk | MB/s | p50 | p99 | p99.9 |
| --- | --- | --- | --- | --- |
| 256 KiB | 71.6 | 1.29, 1.63 | 2.30, 3.99 | 3.10, 5.24 |
| 256 KiB | 69.3 | 1.31, 1.71 | 2.31, 4.87 | 3.19, 6.11 |
| 256 KiB | 62.7 | 1.63, 1.94 | 2.89, 5.62 | 4.07, 7.48 |
| 96 KiB | 51.9 | 1.43, 1.83 | 2.52, 5.16 | 3.76, 8.31 |
| 96 KiB | 55.6 | 1.29, 1.68 | 2.44, 4.27 | 7.81, 9.32 |
| 96 KiB | 64.6 | 1.29, 1.66 | 3.41, 3.88 | 48.3, 5.39 |

**A pass raises p99.9 by a factor of 1.7 to 1.9, and the goal is 1.25.** The median rises by 19 to 31%, and `pacing.Meter` yields only when the mean rises
by a third and by 0.5 ms. So it probably never slowed these passes.

Later, with the meter that watches the tail (3518593c) and without it (668858cb), alternately on a host that was noisy. p99.9 in ms before, during and after the pass:

| Commit | Three runs | During, over the mean of the other two | MB/s |
| --- | --- | --- | --- |
| 668858cb | 16.4, 18.7, 12.8; 9.7, 7.3, 2.9; 13.2, 23.8, 13.4 | 1.28, 1.15, 1.80 | 49, 65, 47 |
| 3518593c | 4.3, 13.1, 5.2; 11.2, 12.6, 7.6; 14.1, 16.5, 9.9 | 2.7, 1.34, 1.37 | 57, 57, 55 |

That shows no gain, and the goal is still missed.

[The next section](#what-the-slow-appends-wait-for) has the cause of much of that.

The Raft log against a file copy, 1.5 million keys, on a replica that only receives:

| Path | Payload | Written to disk | CPU |
| --- | --- | --- | --- |
| Chunks in the Raft log | 175 MB | 460 MB: the WAL, its preallocation and the segment | 5.8 ms/MB, including 0.16 s of idle work |
| File copy to a new replica | 231 MB | 232 MB | 1.7 ms/MB |

So the Raft log costs a follower 2.6 times the writes and 3.4 times the CPU of a copy. That is why a segment without a removable record is not rewritten.

## What the slow appends wait for

`bench/compaction/run.sh --keys 1000000 --rounds 4 --baseline 4s` ran once per row on 32 otherwise idle cores, at f35b23be. The stages are the means of the slowest 0.1% in the nodes, in ms.

| Storage | Phase | p50 / p99 / p99.9 | In the node | Admission | WAL sync | Replication | Beside them, and of the time |
| --- | --- | --- | --- | --- | --- | --- | --- |
| One disk | Before | 1.29 / 2.31 / 2.99 | 2.3 | 0.14 | 1.1 | 0.88 | |
| | During | 1.61 / 4.21 / 6.30 | 5.1 | 1.4 | 2.7 | 0.63 | Deletion 40% (9%), collector 30% (11%) |
| tmpfs | Before | 0.77 / 1.96 / 3.53 | 2.5 | 0.09 | 0.64 | 1.3 | |
| | During | 0.99 / 5.12 / 8.27 | 5.7 | 1.3 | 1.8 | 1.2 | Collector 10% (12%) |

The guess had been the disk, but the tail doubled without one, and with most cores idle. A trace of the kernel's scheduler on four busy cores showed why. While a node's thread waited over 1 ms for a core,
that core was mostly running the pass, whose steps take 3 to 20 ms. The kernel wakes the event loop or the WAL's thread on the waker's core, and lets the running thread finish its time slice.
Pacing changes how often that happens, not how long it takes, which explains why [it gained nothing](pacing-by-the-tail.md).

Each variant alone, in one run of two rounds on the quiet machine. The p99.9 of 13,000 appends is noisy, and the p99 is not. A pass starts up to 1 s after the change of policy, so these rates vary by about 10%.

| Variant | Storage | Before: p99 / p99.9 | During: p50 / p99 / p99.9 | Slowest 1% in the node: all; admission; WAL | MB/s |
| --- | --- | --- | --- | --- | --- |
| None | Disk | 2.37 / 3.47 | 1.72 / 4.89 / 11.3 | 5.5; 1.7; 2.9 | 65 |
| **`sched_yield` after each batch** | Disk | 2.49 / 3.23 | 1.58 / 4.04 / 5.49 | 3.2; 0.56; 1.7 | 52 |
| A chunk delays no batch of the admission queue | Disk | 2.30 / 3.04 | 1.63 / 4.88 / 10.1 | 5.1; 1.6; 2.7 | 60 |
| Chunks of 64 KiB | Disk | 2.32 / 3.04 | 1.64 / 3.64 / 5.62 | 3.1; 0.47; 1.9 | 50 |
| All of those, smaller reads, `GOGC=1000` and encoding off the loop | Disk | 2.38 / 3.31 | 1.63 / 3.86 / 5.86 | 3.9; 1.2; 2.1 | 44 |
| None | tmpfs | 1.81 / 2.28 | 0.98 / 3.85 / 6.18 | 2.8; 0.17; 0.97 | 81 |
| **`sched_yield`** | tmpfs | 1.83 / 2.13 | 0.83 / 2.30 / 4.44 | 1.6; 0.15; 0.37 | 68 |
| Default Kafka 4.4, three rounds | Disk | 12.2 / 19.3 | 3.64 / 20.6 / 30.0 | | 84 |
| Durable Kafka | Disk | 85 / 91 | 63 / 143 / 156 | | 101 |

The host withheld much CPU time during four more runs, which therefore say nothing: reads of 320 KiB (p99.9 16 ms), `GOGC=1000` (20 ms, and 22 on tmpfs), and all variants on tmpfs (16 ms).

| Option | Verdict |
| --- | --- |
| Yield every 100 µs | Chosen. On saturated cores each yield can cost a time slice, so a step stops yielding once it has used half of the time that the reserved rate allows. |
| A lower priority for the pass's thread | Not built. A collection stops all threads, and would wait for one that saturated cores starve. |
| Chunks of 64 KiB | Rejected. They gain as much as the yield, and nothing on top of it. One chunk commits at a time, so they would limit a pass to 13 MB/s of output at a commit time of 5 ms. |
| Encode a chunk off the loop | Chosen. A profile of the leader's loop had 0.14 ms per chunk, and now has none. |

The final code, at aad6662e, and default Kafka each ran `bench/compaction/run.sh --baseline 8s` once on that disk, with 4 million keys:

| System | p99 before / during / after | p99.9 | MB/s |
| --- | --- | --- | --- |
| churnlog | 5.9 (disturbed) / 4.4 / 2.9 | 11.4 (disturbed) / 5.7 / 4.0 | 60 |
| Kafka | | 19.8 / 41.5 / 9.1 | 84 |

### What stands in the way

**The aim of 1.25 is missed.** With the yield, the p99.9 is 1.7 times that before a pass on the disk (1.4 times that after it in the last run), and 2.1 times on tmpfs, where the p99 is 1.26 times. Kafka's ratios are 1.55 and 1.7, of a tail that is 6 and 28 times as high.

A quarter of this tail is 0.8 ms, and any wait that hits one append in a thousand counts in full. The slowest 1% still spend 1.7 ms in the WAL sync, against 0.37 on tmpfs. The one disk takes each chunk six times,
in three WALs and three segments, and serves one request at a time. Removing the WAL's half needs the file copy that the first decision rejects. One disk per node is not measured.

**The cleaning rate is also missed**: 52 to 65 MB/s against Kafka's 84 to 101. The runs with the yield were 16 and 21% slower than those without, which the noise may or may not explain.
A pass over a small table includes the wait for its start, and by calculation 1.7 s in which its rate limit rises from 16 MiB/s. The guess was that a large table would therefore be faster, and it was not.
4 million keys exceed the map's 3.1 million, so that pass spills, and moves 4.3 times the log instead of 2. One thread reads, parses and hashes, at 8 s of CPU time per GB in a profile without a spill, of which parsing and lookups are 70%.
It also waits for each chunk's commit. Those shares were not measured on the quiet machine. A faster pass would also put more on the disk that sets the tail.

## What the checks found

The checker (`internal/testing/compacted`) came first. The simulator catches all 14 mutations:

| Mutation | First failing seed |
| --- | --- |
| The latest record counts as superseded; `delete.retention.ms` or the minimum lag is ignored; a tombstone goes in its first pass, or never; a null key is compacted | 1 each |
| The rewritten file is not synced; replaced files are never unlinked; files of a catch-up are unlinked | 1 each |
| A cursor survives a replacement | 12 |
| The marks are off by one | 15 |
| A follower that lacks a replacement serves forwarded reads | 56 |
| A replaced file is unlinked before the checkpoint | 130 |
| The policy is not confirmed | 51. It survived 150 seeds before the isolation of a quorum was extended |

- **A deleted key returned.** A follower with an exhausted disk had the record but not its tombstone, and served a forwarded read. The leader
  served the rest, from which the tombstone had expired. This was a real bug before it became the mutation of seed 56.
- **Seeds 1272 and 1367** of 1,500: the cluster time stepped back between the plan of a pass and its last command, so the checker saw a record
  removed before its minimum lag. The command now carries the later of the two times.
- **Chunks counted as client load**, and their commit times as append latency. `Result.IsBackground` excludes them.

## Clients

kafka-go returns to offset 1 after a response that holds only an empty batch: it delivered 116,346 records from a partition of about 200. It also
misreads two empty batches in a row. So reads omit empty batches, and a pass never removes the last record, which gives every read something to return.
