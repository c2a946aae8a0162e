# Bulk work and the queue of the disk

## Problem

On one machine, rebuilds raised the append p99.9 from 16-42 ms to 300-530 ms. Four rate limits bounded how much bulk work a node does
per second, but nothing bounded how much it had at the device at one instant.

## What a commit waits for

`perf record -e block:block_rq_issue -e block:block_rq_complete` traced the virtual disk (ext4 without a journal, mounted with `discard`).

- The device serves one request at a time, in order. A new MiB takes 0.4 to 1 ms, a read one 0.5 ms, a discarded one 0.2 ms.
- A commit is three requests in sequence: its data, its inode and a flush. Each waits behind whatever is queued.
- So rates do not explain the tail; queued bytes do. A node could have 8 MiB of direct writes, 2 MiB of reads, four checkpoint
  syncs and a truncation in flight. Eight nodes together had peaks of 3 to 9 MB at the device.
- A node that exited freed all its remaining removed files at once. After a drain, that is most of its data.

## The window

All bulk work of a process now passes one window, in steps: direct reads and writes, syncs of segment files and directories, unlinks and truncations.
It holds 256 KiB, and grows only while it stays full. The rate limits still decide how much is demanded.

| Alternative | Why not |
| --- | --- |
| I/O priorities | They order the kernel's queue, which is empty: the requests wait in the device. |
| Pause bulk work during the node's own commits | A busy node always commits, and other processes on the disk would gain nothing. |
| A fixed window | 256 KiB at the 2 ms of a network disk is 128 MB/s, below the promised refill rate. |
| A window of the reserved rate times the latency | Nodes on one disk would enlarge each other's windows without bound. |

## Measurements

`bench/run.sh --rate 20000 --rebuilds 3` on a quiet 32-core virtual machine, three alternating runs per pair. Latencies are in ms.

| Pair | Variant | Steady p99.9 | Churn p50 | Churn p99.9 | Refills |
| --- | --- | --- | --- | --- | --- |
| 1, phases of 10 s | No window | 257, 21, 51 | 17, 16, 21 | 653, 1,128, 2,564 | 1.7 GB in at most 8.3 s |
| | A window that grows while it is full | 18, 33, 41 | 12, 11, 12 | 560, 964, 271 | In at most 6.4 s |
| 2, the same | That window | 51, 79, 18 | 13, 15, 20 | 224, 298, 510 | |
| | And a fixed 210 MB/s | 17, 26, 42 | 6.8, 13, 7.7 | 202, 661, 381 | 1.8 GB in 10 s |
| 3, phases of 30 s | A window that grows only while that pays | 46, 31, 929 | 17, 15, 15 | 128, 151, 258 | About 2.2 GB in at most 17 s |
| | And a fixed 210 MB/s | 147, 164, 30 | 7.3, 9.9, 7.4 | 122, 182, 129 | About 2.1 GB in at most 15 s |

The host was busy during the first runs of pair 3. Pairs are 15 to 25 minutes apart, and also differ in other work.

## The disk slows down every 30 s

The p99 of each second showed what the totals had hidden. At a fixed rate, most seconds of a copy have 10 to 20 ms, as without churn. The tail comes
from episodes of 7 to 17 s that recur about every 30 s, whatever the rebuild is doing, and in which the slowest appends wait for their WAL sync.

- They occur without churn too. Steady seconds then had a p99 of up to 154, 176 and 946 ms in three of the six runs of pair 3.
- The guest's `dirty_expire_centisecs` is 600 s, and 30 s is the default. So this is probably the host's writeback, which cannot be observed from inside.
  On another host, 80 s of direct writes at 300 MB/s had no episode, with or without discards.
- A steady phase of 10 s usually misses an episode, and three rebuilds never do. The ratio of the two means little unless each phase spans 30 s or more.

The first window made an episode worse than it had to be. It was always full then, so it grew, and one receiver again had 4 MiB at the device. My second
guess was that a saturated device gives bulk work all its remaining capacity at any window. Pair 3 shows that this is only half true. The tail fell to a third, but
refills fell to 130-160 MB/s, below the guarantee. Probably faster commits are also smaller and more numerous, and take that capacity.

## The guarantee decides

During an episode, this disk cannot carry both fast commits and 167 MB/s of copies. A receiver now tracks its lead over a schedule of 190 MB/s.
It yields while it is ahead, and otherwise opens its own window and those of its sources until it reaches 200 MB/s. At the reserved 250 MB/s it gains 60 MB a second for later.
Drains have no guarantee, and always yield.

The spare rate doubled the p50 under churn in pair 3, although it should stop at a third. Its baseline adopts a slowdown in any 100 ms in which a
node sends no chunk. Copies now also treat commits of 1.5 times a baseline that needs 20 s to double as a delay. The mean commit was 1.3 to 1.9 ms at the
fixed rate and 2.9 to 3.2 ms with the spare rate.

These last two changes were timed on the quiet machine only [with all others](#the-result-on-the-quiet-machine). On five cores of a busy machine, `demo`
ran six nodes with three replicas, 1,250 appends/s of 16 KiB and `--wait-balanced`:

| Disk | Version | Steady p99.9 | Churn p50; p99.9 | Slower refill, MB/s |
| --- | --- | --- | --- | --- |
| Shared with builds and tests; alternating | 00061e2 | 42, 25 | 33, 12; 170, 115 | About 290, 320 |
| | Final | 20, 28 | 7.6, 8.2; 56, 45 | About 240, 240 |
| Also saturated by eight writers; one run each | Without the schedule | | 43; 207 | 108 |
| | With it | | 72; 305 | 173 |

Probing cost a quarter of the rate of a 2 s replay from tmpfs on an idle node. Unless commits are slow, the window now holds at least 1 ms of its own
throughput. That was checked against a model of a fast device only.

## Reads on an idle node

A replay still ran at 2.2 GB/s against the release's 2.8. A log of each adjustment showed the slow start, in a replay of 1.8 s without any commit.
The first four intervals had windows of 256, 256, 512 and 1,280 KiB, and carried 0.3, 0.7, 1.5 and 2.0 GB/s. Later ones carried about 2.2 GB/s in at most 2.5 MiB.
So the start costs about 0.2 s, which is half of the gap. Two runs with reads outside the window were too noisy to attribute the rest: 1,682 and 665 MB/s against 1,454 and 655.

Reads now bypass the window once no commit has run for 100 ms, unless the last commits were slow. The start of the next commit ends that. It waits behind
the reads that are running, which the segment store limits to twice the buffer scale. A node that commits at least every 100 ms is scheduled as before.

| Alternative | Why not |
| --- | --- |
| Bypass while no commit time is recorded | A stalled commit records none. Nor does a commit of several writes: at 700 MB/s of appends, the log had intervals with no commit. Both now count as running. |
| Bypass also while commits are fast | Not built. Only slow commits would end it, so each burst of a copy would first delay some, and those are the p99.9. It needs a churn run on a quiet machine. |

`bench/node --workloads bytes --cores 6 --max-gb 4` ran alternately on tmpfs, on ten cores of a machine with a load average of 30 to 180. Each cell has the
replay in MB/s and, in parentheses, the same run's append rate, which shows how much of the cores that run received.

| Round | 00061e2 | Before | After |
| --- | --- | --- | --- |
| 1 | 925 (195) | 863 (494) | 1,665 (415) |
| 2 | 770 (314) | 838 (373) | 1,511 (463) |
| 3 | 1,239 (338) | 819 (350) | 1,358 (433) |
| 4 | 986 (251) | 1,507 (595) | 2,052 (721) |
| 5 | 1,894 (530) | 3,081 (952) | 2,278 (657) |
| 6 | 2,299 (436) | 1,228 (537) | 1,149 (380) |
| 7 | | 2,785 (817) | 3,001 (1,300) |
| 8 | | 1,379 (648) | 1,013 (353) |
| 9 | | 1,081 (378) | 2,130 (834) |
| 10 | 3,599 (834) | 3,639 (1,615) | 3,238 (1,374) |
| 11 | 3,219 (634) | 1,665 (826) | 2,515 (1,079) |
| 12 | 3,465 (671) | 3,187 (1,443) | 3,283 (1,487) |
| 13 | | 2,047 (854) | 3,105 (788) |
| 14 | | 3,217 (1,084) | 3,612 (1,652) |

The median rose from 1,586 to 2,204 MB/s, and 10 of 14 rounds were faster, but the noise exceeds that gain, and 00061e2 was still ahead in rounds 10 to 12.
No quiet run has confirmed it. The tail under churn was not measured again.
An idle node's reads can now delay the commits of another process on its disk, as in 00061e2. The window still ignores the time of a commit of several writes.

## The result on the quiet machine

`bench/run.sh --rate 20000 --rebuilds 3 --duration 30s`, with 00061e2 and 778ad29 alternating.

| p99.9 in ms | Steady | Churn |
| --- | --- | --- |
| 00061e2 | 26, 22, 22 | 223, 278, 668 |
| 778ad29 | 33, 81, 40 | 257, 303, 681 |
| 00061e2, in a second series | 20, 84, 65 | 501, 353, 1,181 |
| c894bdb, alternating with it | 59, 73, 19 | 237, 218, 334 |
| The small window with a fixed rate, in another series, where refills missed 167 MB/s | 147, 164, 30 | 122, 182, 129 |

The first series showed no gain under churn, and a worse steady tail in every pair. The second, with no further change to copies, showed a gain in every pair.
**Over all six, the median under churn fell from 427 to 280 ms and the steady one rose from 24 to 50 ms, and both ranges overlap.** Only the p50 under churn clearly improved.
The likely cause of the remaining tail is the schedule of refills, which gives the disk back to the copy in exactly the seconds that set the tail.
778ad29 also has early leadership for new nodes, parallel segment writes and larger buffers, and none was timed alone here.

## What stands in the way of a ratio of 2

Outside episodes, the fixed rate reaches it: a p99 of 10 to 20 ms against 8 to 17. Inside one, appends alone write about 230 MB/s to the one disk, and a refill has to add 190.

On another host there was no episode in 100 s. A trace of its block requests during the same run showed no request above 16 ms, and a device that was about 90% busy
without churn: 7,000 commits per second of three requests each. The p99.9 there was 32 ms without churn and 83 with it, on a machine that was also compiling.

## Writeback of segments

Logs that start together are flushed together, so a node gave the device a second's appends within about 60 ms, outside the window. Three nodes with even keys at 40 MB/s
had a p50 of 4 to 7 ms and a p99 of 28 to 63 ms without any churn. One goroutine now writes each range in steps of the window, and waits for it. It pauses
while the disk is congested, up to 128 MiB, since the WAL holds those records. Above 256 MiB, ranges bypass the window as before.

| Alternative | Why not |
| --- | --- |
| Let the flusher wait | It would alternate between copying and waiting, and a congested window would throttle appends to 200 MB/s. Not built. |
| Pace by time, without waiting | It has no feedback from the device. Not built. |
| Direct writes of segments | Tailing readers would lose the page cache. Not built. |

The wait consumes the error that the next `fdatasync` would report, which was the first reason against this. The queue therefore keeps that error, and every later sync returns it.

The local run on the quiet machine, with only this change between 6a28291 and its successor, in three alternating pairs:

| ms | Before | After |
| --- | --- | --- |
| Steady p99 | 42, 38, 30 | 26, 41, 33 |
| Steady p99.9 | 61, 165, 87 | 37, 90, 54 |
| Churn p99 | 482, 93, 158 | 100, 121, 149 |
| Churn p99.9 | 776, 149, 256 | 146, 165, 237 |

The host withheld 72 s of CPU time in the first run before, and 26 s in the second after. The steady p99.9 fell in each pair, but the ranges overlap, and the p99 did not move.
So the bursts are at most a part of this tail. The pause under congestion and the run with even keys were not measured alone.

With all later changes, [56f9f12](../docs/performance.md#churn-on-one-machine) had a lower p99.9 than 00061e2 in each of three pairs: 48 to 57 ms against 75 to 148 without churn, and 50 to 206 against 220 to 845 with it.
Its ratios were 1.0, 4.2 and 2.5. Its runs took 35% more CPU time in about the same wall time, which is not explained. The two-core servers of [a cluster](main-job-beside-kafka.md) took no more.

## Many partitions

With 5,000 replicas and 20 MB/s per node, a profile gave checkpoints 16% of the CPU time and segment writes 15%. Only 512 descriptors were cached, so each write opened its file
(5%), and each sync read its bytes back (3%). The cache now takes the node's whole share of the limit on open files. On a busy machine, p99 was 40 ms with 200 replicas and
107 ms with 5,000 before that change, on nearly saturated cores. A later pair of runs with 1,800 replicas showed no difference in CPU time, and was too noisy for latency.

## Details: Bulk work

A commit waits behind whatever the device has queued. So a node's direct reads and writes (copies, backlog reads, scrubs), checkpoint
syncs and deletions pass one *window*, in FIFO order and in steps. The [rates](../docs/control-plane.md#copy-rates) decide how much is demanded.

| Condition | Bytes at the device |
| --- | --- |
| Usually | 256 KiB, or 1 ms at the current rate while commits are fast. A sync or an unlink counts as 64 KiB. |
| No commit for 100 ms, and the last ones were not slow | Reads bypass the window, until the next commit starts. |
| The window stays full | It doubles while that raises its rate by 40%, up to 8 MiB. |
| Commits take twice their usual time plus 2 ms | It restarts at 256 KiB, and grows only to reach 200 MB/s. Freeing a deleted file waits for up to 10 s. |
| A refill is [overdue](../docs/control-plane.md#copy-rates) | It grows by a quarter every 100 ms, on the receiver and its sources, whatever that costs commits. |

A deleted file loses its name at once, and its blocks in steps of 1 MiB.
