# Catch-up by pulling files

## Problem

A rebuilt node must copy at 167 MB/s or more while the group keeps appending and retention keeps deleting. The copy must
end at an index that the leader's short in-memory log still covers, and must not delay the WAL's fsync on the same disk.

## Decisions

The alternatives in this section were rejected by reasoning and not built.

- **The receiver pulls.** Admission, rate, memory and writeback all belong to the receiving node, and a source keeps no
  state for a transfer. A change of source then loses only the chunks in flight.
- **Checkpoints are captured on demand, in rounds.** A source's durable checkpoint can always be older than the leader's
  log. At an append rate of two thirds of the copy rate, a gap of 500 chunks ends less than 4 chunks behind.
- **Rounds that stop shrinking end the transfer.** Only the leader can slow producers, and it does so after a miss.
- **Newest file first.** Retention deletes the oldest files during the round, so those are the ones not to copy.
- **Admission is a sort order, not a semaphore.** It is recomputed whenever window space is free. An urgent group
  preempts between two chunks, and a failing transfer cannot hold a slot.
- **Files are written in place.** A staging directory would make cancellation simple. But the final rename could replace
  a file that the open machine has just created, and the machine would continue to write to an unlinked inode. In place,
  both write the same bytes. The cost is that Cancel keeps the copied files, since the machine may own any of them.
- **One source per transfer.** Striping one group over several sources would add TCP streams, but in-order writes would
  then wait for the slowest source. Transfers were spread over sources instead, until real machines proved that wrong.

A fault test found one mistake: after a failed unlink the remaining obsolete names were forgotten, which left stray files.

## Writeback

`BenchmarkTransfer` on 2 cores for both nodes, without the rate limit, while a probe syncs 4 KiB every millisecond.
Variants ran alternately, three times each. The machine was busy (load average 4 to 11 on 8 cores), and the probe's p99
was 8-12 ms even beside empty transfers, so only large differences mean anything.

| Variant | One group, MB/s | Probe p99, ms | 32 groups, MB/s | Probe p99, ms |
| --- | --- | --- | --- | --- |
| Sync every 1 MiB | 162-216 | 4.8-5.8 | 326-512 | 8-15 |
| Start writeback every MiB, sync every 4 | 190-232 | 5.6-9.8 | 437-605 | 7-21 |
| **Start writeback every MiB, sync every 8** | 243-286 | 5.5-7.5 | 512-639 | 10-12 |
| Start writeback every MiB, sync every 64 | 133-257 | 5.4-13 | 255-699 | 9-26 |
| Sync every 8 MiB without starting writeback | 209-232 | 8.3-13 | 267-588 | 17-23 |
| As chosen, with 2 active transfers instead of 4 | 159-269 | 8.1-12 | 343-525 | 8-15 |

The one-group figures of the last row run the same code as the chosen row, so they show the noise. Syncing every MiB
missed the required rate for one group in two of three runs. Starting writeback early lowered the probe's p99 in all six
pairs of runs. The choice should be measured again on a quiet machine, against append latency.

One group is limited by the page cache: `pwrite` is 46% of all CPU samples, against 18% for socket calls and 8% for
checksums. `dd conv=fdatasync` on the same disk gave 177-192 MB/s on a first run and 1.1-1.3 GB/s on later ones, which
suggests that first use of a page is slow on this virtual machine. Direct I/O avoids that; see below.

Syncing only the parent of a new replica directory, instead of every ancestor, took 400 transfers of 16 KiB from
0.96-1.31 s to 0.59-0.85 s. Those two series did not run alternately.

## Between real machines

On saturated two-core machines a refill reached 115 MB/s, against the promised 167. Repeating it gave 59 MB/s.

Setup: seven two-core servers with TLS, 400 partitions of 5 replicas, 30,000 appends/s and three readers, which leaves them 15 to 24%
idle. A node with about 3 GB is stopped, wiped and started, after a drop of all page caches. Rates are received bytes over the time
from the process start until the cluster is balanced. The disks write 1.9 GB/s or more. The network is a tunnel in user space: plain
TCP achieves 260 to 420 MB/s, and takes 1.1 to 1.2 cores of the receiver for it.

### Causes

I expected CPU time per byte to be the limit. But for its last 21 s the slowest run copied two groups at a steady 20 MB/s.

1. **One TCP stream per source.** `ss` showed a round trip of 40 ms, against a minimum of 3 ms. BBR sizes its window by the minimum, so a
   stream carried 20 to 40 MB/s. A round now takes a large gap from all followers, and streams are added as requests queue. Each source
   sends its own manifest, so none is asked for bytes that it lacks, and any failure simply ends the round.
2. **A visit to the loop after each write**, which a busy loop makes slow. Queued writes now run as a batch.
3. **The receiver became a leader while it filled.** It is the busiest node, and a quorum hides only a follower.
4. **The largest group ran last**, alone, when the receiver already followed all others. It now gets half of the bytes.
5. **The minimum rate was a limit, not an average.** Time lost to a stall was never recovered.
6. **A refilling node had no latency baseline**, because each of its windows had a copy. It therefore reported every chunk as a delay,
   which held the rate at its minimum.

Changes 2, 5 and 6 have simulated tests, and were not timed by themselves.

### Each change by itself

The variants took turns, in three rounds, with the adaptive window described below. During the third round, 136 more machines joined the
tunnel's network, whose cost per packet grows with their number. Runs after that are marked with `*`. The runs "before" ended
unfinished after 27 s.

| Variant | MB/s | Append p99 during the refill, ms | p99.9 |
| --- | --- | --- | --- |
| Before (cbf07ea) | 94, 98, 78* | 173, 159, 249 | 226, 215, 350 |
| **All changes** | 158, 193, 191 | 157, 187, 342 | 194, 250, 451 |
| With leaders during the copy | 169, 165, 126* | 281, 301, 446 | 399, 432, 655 |
| Smallest group first | 177, 167, 125* | 261, 240, 177 | 344, 319, 249 |
| One stream per source, still striped | 188, 183, 137* | 183, 197, 188 | 266, 258, 258 |
| A window of 32 MiB | 168, 182, 132* | 189, 172, 146 | 257, 236, 204 |
| Buffered writes | 189, 190, 145* | 285, 210, 160 | 446, 297, 226 |
| 24 write queues instead of 8; not adopted | 195, 190, 186 | 206, 183, 159 | 332, 242, 211 |

Without a copy, the p99.9 of these runs was 153 to 360 ms. Further streams matter little here, and much at a [distance](distance.md).

Direct I/O did not raise the rate of a refill, in this table or in three earlier pairs (140 and 138, 143 and 148, 174 and 164 MB/s). In
those pairs it saved 10, 1 and 14% of the process's CPU time per byte. It applies only to files that the open machine has not reached,
which keeps it away from the [mixed writes](page-cache.md) that ruled it out before, unless the machine gets there during that round.

In single runs, strict largest-first order, arrival order, 128 open moves and a sync every 32 MiB all gave 142 to 149 MB/s, against 142.
Move admission and the batching of reports were not a limit: 30 to 64 transfers were open until the last seconds.

### The window

A fixed window of 64 MiB was too small, because chunks also wait for an earlier one or for the disk. 128 MiB would flood a slow network,
so the next version held what the node had copied in the last second. That was wrong too. Whenever the network was the limit, the
whole window queued in it, one delayed chunk stalled all streams, and the stall shrank the window. Idle refills even had up to 13 failed rounds.
Commit 68c959a replaces it with two fixed bounds: 32 MiB unanswered, and 128 MiB unwritten.

### The final version

All these runs had the slower tunnel. Under load, plain TCP had fallen from 424 to 206 MB/s for a stopped node, and from 255 to 137
for a running one. Cells give MB/s, and then the append p99.9 in ms. Most runs "before" were cut short. The builds also differ in other
work of the same hour.

| Case | Before | After |
| --- | --- | --- |
| 286 groups at 30,000/s, alternating | 77, 86, 72; 255, 248, 281 | 160, 146, 144; 238, 252, 498 |
| 286 groups at 3,000/s, alternating, adaptive window | 86, 99, 101; 107, 111, 101 | 159, 157, 170; 76, 80, 86 |
| 10 GB group, idle, first 18 s, alternating | 157, 157, 206 | 164, 188, 184 |
| 10 GB group beside 21,000/s | 85; 204 | 172, 179; 399, 354 |
| The same without striping | | 128; 243 |
| 10 GB group that receives 10,000/s | 167; 116 | 201, 207; 109, 108 |

The first idle run "after" began under emulated delay and loss. With buffered writes, the idle runs gave 185, 180 and 187 MB/s, for 11% more
CPU time per byte.

The first row misses the promise, at about the rate of plain TCP. At 3c47ccd, three more rounds compared orders: 151, 147 and 158 MB/s as
chosen, 149, 158 and 158 with the largest group always first, and 143, 154 and 169 with 128 open moves as well. Not tried: skipping the
frame checksum under TLS, which takes 2.5% of the receiver's CPU time.

### Who gets the minimum rate

On nine lightly loaded machines, the repair of a dead node had a p99.9 of 336 ms, against 168 for a drain, because each receiver copied at the
whole minimum. A single balancing move did the same to one receiver of a drain. Repairs now share the minimum unless a group cannot
lose another voter, and balancing gets a sixth. The price is a slower repair while appends are delayed. This change was not timed.

## Slow links

Striping lowered the rate of a receiver capped at 100 Mbit/s from 12 MB/s to 2. Its 32 MiB of requests take 2.7 s there, and a link
ends, with its streams, after 1 s of silence.

Each response now gives a rate: the bytes that were unanswered when it was requested, over its response time. The window moves toward that
rate times the shortest round trip plus 200 ms. Unlike the first adaptive window, it excludes chunks that wait for the disk, and a stall at
most halves it. The stream count and the request size follow the window.

| 100 Mbit/s, idle, one run of 27 s each | MB/s | Silence timeouts | Failed rounds |
| --- | --- | --- | --- |
| Fixed window | 2 | 32 | 129 |
| **Adaptive window** | 12 | 5 | 23 |

At simulated rates of 4, 20 and 100 Mbit/s, the fixed window fails rounds. The adaptive one fails none, uses over 90% of the link, and
leaves less than 600 ms between heartbeats. The simulated link is a queue without loss.

Other limits had one run each, on the cluster with 3 replicas described below. The chosen ones gave 144 MB/s, and 161 with warm caches.

| Variant | MB/s |
| --- | --- |
| 100, 50 or 25 ms instead of 200 | 154, 164, 114 (cut short) |
| At most 1 or 2 streams per source | 95, 124 (both cut short) |

## Short refills

On [120 machines](120-machines.md), refills had no margin. These figures come from the disk usage of 57 of them, sampled every 2 s.

| In the first 5 s | Minimum | Median | Maximum |
| --- | --- | --- | --- |
| Rate, MB/s | 106 | 205 | 248 |
| Start of the copy after the process start, extrapolated, s | 0.04 | 0.4 | 1.2 |
| Receiver's idle time; steal time, % | 6; 12 | 10; 17 | 21; 20 |

So the typical refill ran at the minimum rate of 210 MB/s and never recovered its start, because the average began with the first move.
A refill of 1.2 GB has only 1.5 s for its start and its end. The average now counts from 1 s before the process start. A higher minimum
was not tried, since it would also apply to drains and to the whole of a long copy.

Seven two-core servers with TLS had 30 partitions of 5 replicas and three readers. "Before" also has the fixed window. Cells give MB/s
from the process start, and then the append p99.9 during the refill in ms.

| Case | Before | After |
| --- | --- | --- |
| 1.5 to 1.9 GB at 3,500/s, alternating | 183, 187, 189; 51, 54, 52 | 216, 214, 193; 50, 66, 73 |
| 1.9 to 2.8 GB at 12,000/s; "after" ran first and last | 189, 179; 81, 70 | 194, 200; 75, 71 |
| 1.9 GB, idle, 80 ms added to the receiver's packets | 141 | 139 |

In the 4 s before the refills of the first row, p99.9 was 31 to 50 ms. The faster copy raised it in two of three pairs. The receiver was
8 to 13% idle in the loaded runs "after", so pacing has little more to give. Neither the 120 machines nor the runs at 30,000/s were repeated,
and the effect of concurrent drains was not isolated.

## Unsolved

[Background transfers](background-transfers.md) continues with these.

- **Links still time out at 100 Mbit/s.** I suspect that heartbeats are lost and TCP backs off, but did not trace it. Counting the bytes
  of a peer's streams against its silence timeout was not tried.
- **Few sources miss the promise.** With 3 replicas, three nodes supplied a refill of 1.2 GB, at 141 MB/s before and 144 after. The
  window stayed nearly full, and reads and writes took at most 11 ms on average. But the sources retransmitted, and single responses took
  1 to 2.3 s, while later chunks waited for them. Plain TCP from six nodes reached 287 MB/s. Repeating a late request on another stream
  was not tried.
- **A short refill at 80 ms misses it too.** It copies almost nothing for 3 s, and then about 210 MB/s.
- **One window serves all sources.** By calculation, a source that is over 200 ms more distant than the nearest one shrinks it to its minimum.
- **The rate still stays near its minimum under load.** With `demo` on 4 cores at 1,000 appends/s, refills reached 225 and 206 MB/s, against
  209 and 210 before. The p50 under churn was 29 and 45% above the steady one, and pacing allows 15%.

## Details: Streams and catch-up

Only the target of a [required move](../docs/control-plane.md#required-moves) throttles producers, and `status` names its partition. Every 2 s the members learn the
target's rate. Once producers exceed three quarters of it, the leader limits them to half of it, until the move has closed or no rate has arrived for 30 s.
A checkpoint that is too old at its installation, or three rounds that retention ends, halve the rate again. The limit stays at 1 MiB/s or more
after a halving, below a rate of 64 KiB/s and for a [failed](../docs/troubleshooting.md#unhealthy-nodes) node. A target whose disk is full or stalled throttles nothing.
Any other replica that stays behind is [lagging](../docs/troubleshooting.md#unhealthy-nodes).

Above a gap of 4 MiB, the round also requests the manifests of the other followers. Each chunk then comes from the source that
lists it and has the fewest unanswered bytes. A source whose load exceeds 8 KiB and twice the median of the sources gets no requests,
and the group's leader replaces such an only follower. If that keeps the receiver below its reserved rate for 600 ms, it uses all followers for 30 s.

The window limits a node's unanswered bytes to what arrives in the shortest round trip plus 200 ms, so it grows only while that raises
the rate. It starts at 128 KiB and at most quadruples per round trip. A request is at most a quarter of the window.

| Event | Reaction |
| --- | --- |
| Error `missing_file` | A new round. If the same file is missing again, another source. |
| Any other error, or the stream closes | Another source, after 5 ms doubling to 1 s. Followers go before the leader. |
| A stream is silent for a round trip plus 200 ms, while later requests are answered | Its requests are repeated on another stream. |
| No response for 2 s | Another source. The timeout doubles, up to 30 s. |
| A local write fails | The same backoff. |
| A local sync fails | The node exits. |
