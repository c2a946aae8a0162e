# Leaders that follow measured stalls

**Problem.** On [120 machines](main-job-after-the-io-loops.md), the slowest 0.1% of appends waited on leaders whose host withheld 13 to 38% of their CPU time. A strain
needs 15 s of reports, at most a third of the nodes can have one, and steal time moves between machines within 30 s.

## Options

| Option | Verdict |
| --- | --- |
| A shorter onset of strains | Reports come every 5 s, and each change is a command of the controller. It still lets a worse node displace a better one at the limit. |
| The steal time of `/proc/stat` | It misses a cgroup's throttling and a stopped process, and says nothing of the length of a stall. |
| Round trips of heartbeats | Five samples a second, and each has the stalls of two nodes. |
| **The lateness of a 10 ms timer on the loop, announced in heartbeats** | Chosen. A stall shorter than the timer counts by its square, as it does for a request. |

## Thresholds

`BenchmarkModel` in `data/stall` has five nodes with exponentially distributed stalls. Each cell has the worst number of changes per partition and hour among
*equal* nodes, over stalled fractions from 1 to 38%, and the median seconds until one node that starts to stall for 13% and 25% has handed over.

| Ratio; margins over 2 s and 15 s, in points | Stalls of 5 ms | 20 ms | 80 ms |
| --- | --- | --- | --- |
| 3; 7, 2.5 | 0; 23, 4.1 | 0; 3.7, 1.7 | 0.4; 4.6, 1.8 |
| **2.5; 5, 1.5** | 0; 11, 2.6 | 0.4; 2.4, 1.0 | 3.2; 3.1, 1.2 |
| 2; 4, 1.2 | 0; 6.3, 1.6 | 14; 1.9, 0.8 | 30; 2.7, 1.0 |
| 2; 1.5, 0.4, plus 1.5 measured standard deviations | 0; 3.4, 1.4 | 1.2; 2.3, 1.2 | 4.4; 2.7, 1.6 |

`BenchmarkMovingSteal` draws the steal time of that run: a median of 5%, 22% at the 90th percentile, and a correlation time of 40 s. The mean node has 9.1%, and the best of five 1.7%.
The mean leader has 4.1, 3.3 and 3.9% for the three lengths, at 49, 84 and 99 changes per partition and hour. The last row reached 3.3, 3.2 and 3.6%, which did not justify its variances.

The first version moved four leaders when all nodes began to stall at once, because a node's own score was newer than the reports. Comparing the score of the previous review fixed that, and the figures
of this page are of that version. Each report is now compared with the node's score at its arrival, which hands over 0.2 s sooner, and takes the 0.32% below to 0.25%.
A partition that stalls whichever node leads it changed leaders 73 times in ten minutes, until returns to the preferred leader were charged to its budget too. It now stays below 45.

## What a handover costs clients

| Client | Cost | Change |
| --- | --- | --- |
| franz-go producer | One batch lingers 10 ms again | None found. Only a refusal moves it, and a refused batch is sent at once only if a second one waits. |
| franz-go consumer | A hint or a refresh closes its connections to *all* nodes | It gets the new leader as its preferred read replica, which moves one partition and closes nothing. |
| Clients without leader hints | A [backoff](handover.md) of 100 ms or more, or a further hop behind the stalled node | Their partitions are exempt, and follow only strains. |

I first handed over every partition. With one node stalled at a time for 4 s, the p99 of kafka-go's consumers was then 1,356 ms, against 84 and 367 without handovers and 128 with the exemption.
Those runs were noisy. Java, franz-go and librdkafka 2.14 showed neither a gain nor a cost in them: their worst sends took 133 to 187 ms, against 125 to 159 before.

## Real processes

Eight nodes on tmpfs with TLS, 24 partitions of 5 replicas, 2,000 appends/s from default franz-go clients, and three readers. Other work kept the machine's 32 cores
saturated. Latencies are p99 / p99.9 in ms, and each figure is one run.

| Fault | Latency of | Before | After |
| --- | --- | --- | --- |
| One node at a time is stopped for 25% of 10 s, in stalls of 30 ms on average | Appends | 57 / 112; 59 / 124; 44 / 104 | 18 / 46; 35 / 67; 38 / 70 |
| The same for 15 s each, at a load average of 250 | Appends | 53 / 109; 44 / 104; 85 / 152 | 114 / 188; 27 / 51; 97 / 153 |
| A leader transfer per second; only the preferred read replica differs in the first pair | Readers | 32 / 54; 43 / 73; 90 / 156 | 18 / 25; 28 / 37; 25 / 36 |
| | Appends | 24 / 33; 30 / 43; 64 / 96 | 17 / 23; 25 / 32; 22 / 32 |
| Six rebuilds, with 20 topics and without TLS; only the preferred read replica differs | Readers | 40 / 78; 32 / 53; 36 / 61 | 32 / 58; 25 / 36; 26 / 36 |
| | Appends | 29 / 45; 26 / 33; 27 / 36 | 28 / 46; 24 / 33; 24 / 33 |

In the second row, all processes waited for cores, so no follower was much better. With all eight nodes stopped for 25% of the time, no leader moved in two runs of 30 s, of which one was overloaded.

`BenchmarkMovingStalls` has the first fault without that noise, in the simulator and for 20 s per node. Appends over 10 ms fell from 3.6% to 0.32%, and p99 from 26 to 1.4 ms. p99.9 fell
only from 31 to 25 ms, because each new stall lasts about a second before it is significant.

## The median of default clients

At the clients, p50 was 13.4 ms on 120 machines, of which the leader had 2.6. franz-go sends to a leader when its oldest record for it has lingered 10 ms. With 16 producers, 120 leaders and
Zipf keys, a calculation gives 64% of the records the whole 10 ms. The remaining 0.8 ms are about one round trip. Its limit of five requests in flight is far from reached, and no response shortens a linger.

## Details: Stalls

A quorum hides a slow follower, but not a slow leader. From 50 entries/s, a node measures how late a 10 ms timer of its loop fires, and announces the
stalled fraction of the last 2 s and 15 s in its heartbeats (`churnlog_stalled_ratio`). No controller takes part.

| Action | Condition |
| --- | --- |
| A leader hands over its busiest partitions | Its fraction exceeds 2.5 times a follower's by 5 points over 2 s, or by 1.5 points over 15 s. A stall counts for at most 40 ms. |
| The successor | Of the best followers, the preferred leader or else the one that leads least. It receives no copy, and its loop is at most half busy. |
| The preferred leader returns | Its fractions are within 1.5 times the leader's, plus 0.5 points. Meanwhile the cluster counts as balanced. |
| Nothing moves | A client [without leader hints](../docs/architecture.md#handover) has used the partition within 30 to 60 s, the leader is pinned, rebalancing is off, the loop is over 75% busy, or the partition has had four changes beyond one per 15 s. After 256 handovers, a node makes 8 a second. |
