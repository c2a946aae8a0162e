# A refill on two cores misses 60 s per 10 GB (open)

**Found by.** The project's benchmark; `docs/performance.md` had it.

**Symptom.** One of ten refills ran at 155 MB/s. Its receiver was idle for about 10% of the time, and its host withheld about 15%.

On [120 machines](../main-job-beside-kafka.md), 4 of 18 refills of d56f358 ran at 139 to 155 MB/s, and none of 23 of 00061e2 was below 182.

**Measurement.** Four nodes with TLS and no clients were pinned to two cores each, and one received 1 GB. Each row is one run. The machine had
a load average of about 140 to 240 on 8 cores, so the rates describe starved nodes. The CPU times include everything else that the nodes did meanwhile.

| Largest batch | Partitions | MB/s | CPU s per GB: receiver | The three other nodes together |
| --- | --- | --- | --- | --- |
| 4 kB | 32 | 57 | 3.6 | 5.8 |
| 1 MB | 1 | 54 | 3.7 | 5.6 |
| 16 MB | 1 | 58 | 2.6 | 5.4 |

**Cause.** Probably a lack of CPU time; the original run was not repeated. The batch size is no cause. At these costs, 167 MB/s take 0.4 to 0.6 cores
of the receiver. In the benchmark, the network tunnel took [about another core](../catch-up.md), and the receiver also replicated appends.

In simulation, the windows carried 124 MB/s for one group and 149 MB/s for 200 while every thread waited 40 ms at each wake-up,
because a transfer wrote 8 chunks per visit to the loop, and a source read 4.

**Attempt.** [A receiver now needs less CPU time and fewer visits to the disk, and makes up for a lag](../starved-receivers.md). That has not run on those machines.

**Cost.** None.

**Test.** `TestRefillOnOverloadedCoresKeepsTheGuaranteedRate` passes at 40 ms since then. It models the wait for a core, not the CPU time per byte.
