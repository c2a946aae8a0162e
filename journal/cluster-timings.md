# What each change to the append path gained

A node needed 1.8 cores at 60,000 appends/s and 1.4 at 6,000, so its cost was wake-ups, packets and syncs. Several changes attacked
that at once. To tell their gains apart, the commits ran in turn on the same machines.

Twelve 8-core servers and four 8-core clients ran the reference workload with TLS, through `bench/cluster/compare.sh`. Under load a round trip
between servers took 2 to 3 ms, and an fsync 0.5 ms. All systems had the same load generator, that of 07e2f8c, without `--reread`.

## Each change

Each commit ran three times for 8 s at 60,000/s, from an empty cluster. A row includes all commits since the row above. Columns with one value are medians.

| Commit | Change | Cores per node | p50, ms | p99, ms | TCP segments; context switches; disk writes per s |
| --- | --- | --- | --- | --- | --- |
| 07e2f8c | Before | 1.86, 1.73, 1.79 | 10.7 | 29, 36, 37 | 70k; 81k; 3.7k |
| 4ab3585 | [Peers on the event loop](run-to-completion.md) | 1.63, 1.58, 1.61 | 11.3 | 30, 35, 43 | 79k; 74k; 3.6k |
| 0d33ee9 | [The WAL's own thread](wal-commit-path.md) | 1.56, 1.50, 1.54 | 11.6 | 35, 35, 121 | 80k; 72k; 2.7k |
| 38229c8 | [Batches clocked by commits](admission.md) | 1.34, 1.31, 1.46 | 12.7 | 37, 48, 30 | 54k; 63k; 2.3k |
| 2050e03 | [Kafka connections on the loop](kafka-on-the-loop.md) | 1.01, 0.99, 1.05 | 11.9 | 33, 48, 25 | 54k; 55k; 2.3k |
| a12b65e | Fewer quorum computations and timers | 0.99, 1.00, 1.02 | 12.4 | 34, 37, 28 | 53k; 52k; 2.3k |
| c2a8592 | [Four followers per leader](few-followers.md), shared segment flushes | 0.91, 0.90, 0.92 | 11.0 | 37, 33, 21 | 48k; 43k; 2.1k |

No change moved latency beyond the noise. p99 follows steal time: 21 to 30 ms below 4.5%, and 35 to 48 ms from 6.5%. The 121 ms was not traced.

## The total

2c089f9 and the release, cb59ee5, ran alternately three times.

| Appends/s | Cores per node, cb59ee5 | 2c089f9 | Ratio | p99, cb59ee5 | 2c089f9 |
| --- | --- | --- | --- | --- | --- |
| 6,000 | 1.41, 1.42, 1.31 | 0.61, 0.61, 0.60 | 0.44 | 14, 19, 20 | 16, 18, 20 |
| 60,000 | 1.85, 1.82, 1.74 | 0.92, 0.90, 0.94 | 0.51 | 25, 28, 35 | 31, 27, 49 |

The goal of 0.4 is missed at both rates. The saving costs latency: at 60,000/s the median rose in every pair, from 9.5, 9.0 and 11.5 ms to 11.1, 10.8 and 14.0.
[Performance](../docs/performance.md) has the campaigns of 2c089f9. The changes to copies and failover were not timed one by one here.

On 2-core servers the saving did not appear. In one run each, b310e2d used 0.67 cores per node and the release 0.65, with the same packets,
context switches and steady p99.9. Probably the release's pause already made batches that large on a busy machine. Under churn b310e2d was worse,
with a p99.9 of 487 ms against 379, while its drains were faster. Whether the faster copies explain that was not tested.

## Do the clients limit the figures?

Partly. The generator does not: up to 200,000/s its send lag has a median of 0.2 ms or less, and a client machine uses under 4 of its 8 cores. At
300,000/s the lag's p99 reached 20 ms on the machine with the hottest partition.

That machine's network does. At 60,000/s a 1 KiB echo between it and a server took 5.2 to 5.8 ms, with a p99 of 14 to 15 ms, in three runs. Between
servers it took 2 ms, with a p99 of 5. Its appends had the highest median at every rate of the run that was examined: 15 ms against 8 to 11 at 60,000/s, and 58 against 27 to 32 at 300,000/s.
The floor has three connections per client machine and even traffic, so it avoids that queue, and some of the distance to it is not the servers'. More client machines were not tried.

## A longer batch limit on two cores

I guessed that the limit of 8 ms stops batches from clocking themselves on saturated machines. It made no difference. In three alternating
runs of 10 s without churn, p99.9 was 86, 79 and 102 ms with 8 ms, and 85, 99 and 89 with 24 ms. Every run used 0.66 to 0.67 cores per node and 1.3 per machine,
as the release does, so the machines are probably at their host's limit. The other half is outside the process.
