# The slowest appends under churn

Each step plotted latency over time, removed the cause of the highest peak, and plotted again. Unless noted, the runs are
`churnlog demo` with 8 processes and the clients on one 8-core virtual machine, 400 partitions of 5 replicas and 1 to 1.4 GB per
node. Those machines vary by a factor of two within minutes, so compare a run with its own steady phase.

## 1. Copies at a fixed rate

Seven receivers at 512 MiB/s each saturated the machine. The rate now starts at the promised one and rises only while appends
are not slower. Two pairs of runs at 5,000/s, in opposite orders:

| | p99.9 steady; churn, ms | Worst, ms | Refill, s |
| --- | --- | --- | --- |
| Fixed | 138; 334 and 104; 366 | 460, 528 | 2.3, 3.6 |
| Paced | 108; 157 and 107; 204 | 272, 302 | 5.7, 4.8 |

- The signal is the latency of proposals on leaders. A refilling node leads nothing at first, so its sources report theirs too.
- The receivers of one drain share the minimum rate. With a minimum each, a drain would still copy 1.4 GB/s onto one disk.
- Under these loads the rate stays near its minimum, which takes 46 s per 10 GB. That keeps the promise of 60 s and misses the
  goal of 20 s.

## 2. The backlog reader

Even the steady p99.9 came from the 2.5 s in which the backlog reader replayed the topic from cold files: p99 was 90 ms in
those seconds, and 15 ms afterwards. The same controller now paces such a connection. At 8,000/s the steady p99 / p99.9
went from 62 / 89 ms to 23 / 42 ms on the same machine, in one run each. The figures under churn did not improve in that pair
(65 / 151 to 86 / 202 ms).

## 3. One metadata command per finished move

The remaining peaks were at the start of each drain and refill, when the smallest groups finish in quick succession. Each
finished move was a command, after which five or six nodes stored their views and listed all their replicas. Reports now wait
up to 250 ms for those of other open moves. Four alternating pairs at 5,000/s:

| | p99 under churn, ms | Over the steady p99 | Worst, ms |
| --- | --- | --- | --- |
| One by one | 43, 54, 91, 73 | 2.2, 2.9, 2.6, 3.1 | 107, 175, 261, 237 |
| Batched | 47, 34, 70, 56 | 1.9, 1.6, 1.3, 1.7 | 233, 271, 309, 273 |

The worst delay rose to about the new wait. A replica that has left the configuration loses its leader, and held requests for an
election whose result would never reach it, until it was deleted. It now refuses at once.

## Together

`bench/run.sh --rebuilds 3 --duration 12s` on 32 cores, three alternating runs. This includes
[read probes](read-probes.md), the [page cache](page-cache.md) and [coalescing](wake-up-coalescing.md). Spreading segment rolls
and four small savings in the read path and log compaction were not timed by themselves.

| Append latency, ms | `baseline` | 12e9b42 |
| --- | --- | --- |
| Steady p99; p99.9 | 19-21; 28-31 | 9.6-13; 15-25 |
| Churn p99; p99.9 | 72-248; 100-368 | 14-20; 30-39 |
| Worst under churn | 153-463 | 64-104 |

## Not tried yet

- A former leader answers held requests when the new one's first append arrives. It could name the target when it votes for it,
  a round trip and a sync earlier.

## Later runs

At d621d29, with `--rebuilds 4`, the churn p99.9 was 153, 33 and 39 ms against 211, 82 and 88 for `baseline`. The first pair was
the worst for both, as first runs on that machine have been before, and its cause was not traced.

On 12 two-core machines at 60,000/s ([performance](../docs/performance.md)), `bench` failed its check: retention overtook the backlog
reader of the hottest partition. franz-go takes 1 MiB of a partition per Fetch, so 7.5 MB/s needs a cycle below 140 ms. I suspected
the new pacing. A build without it was worse in one run: its tailing readers fell behind the retention too. A refilling node was
under 15% idle, with 30% of its time in churnlog, 32% in the tunnel's two processes and 17% stolen by the host.

## After replication batches

Commit 410441f alternated with 4ca5e97, which also has [batches](replication-batches.md) and the changes to placement, catch-up and
storage of the same day. Append latency in ms:

| | 410441f | After |
| --- | --- | --- |
| 12 two-core machines at 60,000/s: steady p99.9 | 242, 134, 122 | 137, 103, 124 |
| Churn p50 | 99, 65, 63 | 38, 37, 44 |
| Churn p99.9 | 856, 561, 582 | 416, 375, 430 |
| Churn p99.9 to a reader | 18,481, 2,769, 3,686 | 532, 516, 4,456 |
| Steady p99 at 10,000/s | 42, 38, 37 | 30, 26, 20 |
| Worst delay at 60,000/s after SIGTERM | 385, 312, 394 | 177, 152, 124 |
| After SIGKILL | 503, 531, 457 | 187, 320, 187 |
| One machine at 10,000/s: steady p50 | 3.3, 3.6, 2.6 | 5.3, 4.1, 4.0 |
| Churn p99.9 | 419, 33, 190 | 67, 18, 40 |
| CPU seconds of a run | 1,723, 1,642, 1,730 | 1,128, 1,207, 1,205 |

The first new run at 10,000/s and with signals predates that commit by a few others. The third new churn run on the small machines had
410 s of churn, and the others 50 s. Their tunnel was also serving up to 190 other machines,
which raises its cost per packet. With 51, and the older catch-up that refilled at about 115 MB/s, a prototype of the batches had a
churn p99.9 of 210 ms in one run.

What the slowest appends there coincide with:

- **Any copy.** Each second's p99 is about 55 ms before the first drain, and hardly ever below 100 afterwards. Per-server timings of the
  prototype showed the server's own p99 and that of its WAL sync about doubling. Requests for 192 KiB instead of 1 MiB, alternated every 4 s at
  30,000/s, gained nothing. At 10,000/s churn still took p99.9 from 41 to 123 ms.
- **The end of a drain.** Several of the highest peaks are there, with a normal p50. The receivers share the minimum rate equally, so the last one,
  which still leads its partitions, took in 90 to 220 MB/s. Shares in proportion to the remaining bytes would spread that. They were not built.

A leader transfer holds requests for about three round trips, which is invisible beside these. So naming the successor at the vote is still not built.

## Against the baseline

`bench/run.sh --rebuilds 4 --duration 12s` on 32 cores, three alternating runs after a warm-up of each. Append latency in ms:

| | `baseline` | a3616a2 |
| --- | --- | --- |
| Steady p99.9 | 25, 26, 24 | 15, 14, 238 |
| Churn p99 | 62, 73, 76 | 14, 13, 15 |
| Churn p99.9 | 91, 109, 112 | 23, 20, 22 |
| Worst under churn | 159, 189, 204 | 117, 95, 116 |
| Median rebuild, s | 5.6, 5.6, 5.7 | 12.6, 13.8, 11.3 |

Part of the gain is in the harness, which now frees a wiped node's files gradually on the shared disk.

The steady outlier is the second of its kind: the run with 67 ms above had a steady p99.9 of 218. That one was put down to a busy host, but
this host was quiet. The slowest 120 appends lie within 12 ms of each other, which at 10,000/s means that all traffic stopped for
250 ms. That points to the shared disk or the client process. I have not traced it.

## After the changes to refills, pacing and handovers

`bench/run.sh --rate 20000 --rebuilds 3 --duration 30s` on a quiet 32-core machine, three alternating runs. 18a2c1e has [the changes to refills](starved-receivers.md), [pacing by the tail](pacing-by-the-tail.md),
[paced handovers](mass-handovers.md) and other work, and none was timed alone. Each cell has the append's p50 / p99 / p99.9 / worst in ms.

| | abf7381 | 18a2c1e |
| --- | --- | --- |
| Steady | 5.3 / 23 / 38 / 67; 4.6 / 30 / 42 / 57; 4.3 / 304 / 513 / 574 | 5.7 / 46 / 86 / 120; 5.0 / 29 / 71 / 96; 3.8 / 24 / 90 / 135 |
| Churn | 12 / 450 / 728 / 991; 11 / 553 / 697 / 937; 8.4 / 89 / 128 / 246 | 7.9 / 176 / 326 / 456; 15 / 123 / 193 / 347; 8.4 / 177 / 257 / 365 |

**The ratios are 3.8, 2.7 and 2.9, against an aim of 2, and the steady p99.9 was higher in two of three pairs.** Refills of 2.2 to 2.7 GB took 10 to 12 s, and the slowest ran at 172 MB/s.

| The slowest 0.1% of 18a2c1e | WAL sync, ms | Beside a checkpoint | Beside other work |
| --- | --- | --- | --- |
| Steady | 64 to 72, against 26 to 34 before | 38 to 64% | |
| Churn | 126 to 150 | 89 to 93%, for 35 to 45% of the time | An outgoing copy 50 to 97%, a deletion up to 89% |

- No commit between the two changes when a checkpoint, a writeback or a deletion runs. The steady p99.9 of this setup has [ranged from 19 to 929 ms](disk-scheduling.md#measurements), so three pairs neither show nor exclude a regression.
  One candidate is the backlog reader, which yielded to the tail and so may have read for more of the phase. That is since reverted, without another run.
- A slow disk also prolongs checkpoints, so their share overstates them as a cause. They do force the writeback that congestion has postponed, for about a third of the replicas in 10 s: by calculation 30 MB/s, beside 380 of copies.
- A node of this setup cycles through its WAL budget in about 30 s, which is also the period of [the disk's slow episodes](disk-scheduling.md#the-disk-slows-down-every-30-s). Those were put down to the host. Neither a run with another budget
  nor postponing checkpoints under congestion had been tried. [A later trace](writeback-bursts.md) cleared the checkpoints.

## Sets of runs

The same command, three alternating runs per set. Each cell has the append p99.9 in ms.

| Commit | Steady | Churn | Beside it | Steady | Churn |
| --- | --- | --- | --- | --- | --- |
| 56f9f12 | 52; 48; 57 | 50; 206; 139 | 00061e2 | 83; 75; 148 | 220; 845; 485 |
| 18a2c1e | 86; 71; 90 | 326; 193; 257 | abf7381, which has the code of 56f9f12 | 38; 42; 513 | 728; 697; 128 |
| a604340 | 48; 279; 66 | 2,152; 93; 427 | 00061e2 | 75; 4,620; 41 | 265; 532; 4,633 |
| 00ab8ab | 2,462; 417; 78 | 3,912; 145; 188 | 00061e2 | 1,692; 1,903; 51 | 2,935; 4,665; 615 |

In the third set both versions had delays of 3 to 5 s, once without churn. That suggests the virtual disk, but those runs recorded no stages. Equal code differs more between sets than the versions do within one,
so this setup shows neither a gain nor a regression of the tail since 56f9f12. The median under churn is half that of 00061e2 in every pair of the third set.

In the fourth set, the cores of the first three runs waited 111, 129 and 36 s for their host, and those runs had delays of seconds in both phases. The other three waited under 5 s.
The steady 417 ms of 00ab8ab came in one of those, so [the fix of writeback bursts](writeback-bursts.md) did not remove every steady peak. Its steady p99.9 was above that of 00061e2 in two of three pairs.
