# The main job on 120 machines, with every feature built

## Questions

The [last run of this setup](main-job-beside-kafka.md) preceded the lanes, the fair share, paced handovers and the [change for starved receivers](starved-receivers.md). One machine has one disk, no round trip and equal processes, so it cannot answer these:

1. Does every refill of 8 GB now reach 167 MB/s on two-core machines whose hosts withhold CPU time?
2. Did those changes move the tail or the CPU time of a two-core node, and which stage holds the slowest appends while a tenth of the nodes leave?
3. After the first run: do paced drains lower the tail while a tenth leaves, and do fewer acknowledgement packets lower the machines' CPU time?
4. After the last change: how does it compare with the floor and with Kafka, whose actions overran their phases last time? And does every rebuild with a real S3 server take 10 s, now that uploads keep up?

The smallest cluster that answers them is the full one, because a tenth of it must be several nodes per zone, and steal differs only between many hosts.

## The three runs

120 two-core servers in three zones and 16 four-core clients, with TLS, 8 GB per node and no injected delay. [The manual](../docs/performance.md#beside-apache-kafka) has the command. Each commit ran once, on different machines.
They checked 38.4, 18.0 and 40.2 million records, and no send failed. The second run added [paced drains](drain-pacing.md) and [fewer packets](packets.md), and had only the phases of leaving and returning.

| Append p99.9 in ms: pooled (median client) | f087dade | 1192b05a | 00ab8ab1 |
| --- | --- | --- | --- |
| Mean steal, % | 8-11 | 7-9 | 1-3 |
| Steady | 50 (46); 44 (42); 72 (54) | 79 (44); 88 (40) | 55 (34); 88 (29); 65 (28); 78 (28) |
| Rebuilds | 61 (58) | | 125 (37) |
| 12 nodes leave | 86 (96) | 79 (56) | 70 (46) |
| They return | 66 (61) | 67 (50) | 49 (44) |
| Four rebuilds at a time | 90 (59) | | 104 (42) |
| Refills below 167 MB/s | 3 of 19: 71, 139, 153 | 2 of 12: 112, 143 | 0 of 18; the slowest had 199 |
| Drain of 8.0 GB without a successor, s | 17 | | 22 |
| Cores per node; TCP segments per second, steady | 0.30; 10,200-10,700 | 0.28; 9,400-9,900 | 0.32; 10,000-10,300 |

In the first run, one healthy leader had up to 84% of the slowest appends for four minutes. They waited for the quorum, in partitions of one copyset, of which three or four machines stalled. No choice of a leader hides that.

## The last run, beside Kafka and the floor

| Phase; p50 / p99 / p99.9 / worst, in ms | 00ab8ab1 | Its readers' p99.9 | In its leaders: p99.9 | Kafka 4.4, default | Its median client's p99.9 |
| --- | --- | --- | --- | --- | --- |
| Steady | 13.7 / 26 / 55 / 161 | 75 | 16 | 20 / 272 / 492 / 930 | 303 |
| Rebuilds | 14.0 / 46 / 125 / 609 | 163 | 17 | 25 / 387 / 1,024 / 2,339 | 750 |
| Their last refill | 13.8 / 30 / 53 / 146 | 68 | 16 | 21 / 324 / 860 / 2,099 | 365 |
| Steady | 13.9 / 42 / 88 / 247 | 110 | 14 | (21 / 328 / 913 / 2,567) | (553) |
| 12 nodes leave | 14.3 / 36 / 70 / 323 | 97 | 26 | 40 / 1,450 / 2,572 / 4,098 | 2,056 |
| They return | 14.1 / 28 / 49 / 222 | 63 | 25 | 36 / 516 / 1,565 / 4,958 | 1,606 |
| Steady | 13.6 / 23 / 65 / 220 | 103 | 14 | | |
| Four rebuilds at a time | 13.9 / 26 / 104 / 224 | 155 | 22 | | |
| Their refills | 13.8 / 24 / 77 / 222 | 132 | 17 | | |
| Steady | 13.6 / 25 / 78 / 192 | 131 | 14 | | |

Kafka followed churnlog, with the phases `warm-up=60,steady=60,churn=60,settle=100,steady=60,leave=150,return=160`, and checked 39.0 million records. Its last refill reached 22 s into the phase in parentheses.
Its drain of 12 nodes took 47 s of the 150, so that phase includes 100 s without copies. The delays of 9 s of the earlier run did not recur. Durable Kafka and 00061e2 did not run.

The limit of an append is the floor with batches of 10 ms, pooled over 60 s: 9.5 / 22 / 71 / 237, twenty minutes after churnlog. A floor just before churnlog had 9.7 / 73 / 149 / 371. It does not count, because
idle Kafka brokers were being stopped during it. They remained from a first attempt, which never started: `compare.sh` gave Kafka's tool only 15 of the 120 addresses. That took the time of the run with S3.

## Where the time of 00ab8ab1 went

The limit of a copy is the median node's bytes at 250 MB/s.

| Step, in s | Count | Half | 90% | Last | Limit | Why the last was last |
| --- | --- | --- | --- | --- | --- | --- |
| Drain in a rebuild | 2 | 22 | 35 | 35 | 32 | It had a successor, and ran at that one's rate |
| Drain of 12 | 12 | 38 | 43 | 46 | 35 | Paced; 0.85 times the median rate, without steal |
| Refill of 12 | 12 | 36 | 41 | 44 | 35 | 1.1 times the bytes, with 14% steal |
| Drain of four | 4 | 60 | 69 | 69 | 37 | The first took 23 s, and the other three 60 or more. Not traced |
| Refill of four | 4 | 41 | 46 | 46 | 39 | 13% steal |

| Mean ms of a Produce request in its leader | Total | Admission queue | Leader's WAL sync | Further wait for a quorum | Other stages |
| --- | --- | --- | --- | --- | --- |
| Typical: steady; leaving | 3.0; 3.5 | 0.1; 0.3 | 0.7; 0.9 | 2.0; 2.1 | 0.2; 0.2 |
| Slowest 1%: steady; rebuilds; leaving | 12; 13; 19 | 2.9; 3.1; 4.1 | 4.0; 4.5; 7.1 | 4.1; 4.3; 6.3 | 0.8; 1.1; 1.7 |

A typical Fetch takes 0.3 ms without its long poll, and its p99 is 5 to 13 ms.

| Median / 90% / highest server | Steady | Rebuilds | Leaving |
| --- | --- | --- | --- |
| Computing: user time, % of a core | 16 / 20 / 31 | 17 / 21 / 30 | 20 / 23 / 30 |
| Sending and writing: system time, % of a core | 15 / 18 / 26 | 15 / 19 / 27 | 19 / 22 / 27 |
| On disk: in a WAL sync, % of the time | 21 / 28 / 56 | 22 / 27 / 53 | 24 / 28 / 40 |
| Waiting for a core, % of one | 16 / 30 / 75 | 19 / 40 / 148 | 44 / 64 / 70 |
| Machine idle, % | 61 / 67 / 76 | 59 / 64 / 77 | 51 / 60 / 67 |
| Withheld by the host, % | 0.4 / 4.4 / 61 | 0.5 / 4.2 / 58 | 0.8 / 5.6 / 36 |

## Answers

**1. No.** All refills reached 167 MB/s where the hosts withheld little, and 5 of 31 did not on busier ones. [Their receivers lacked CPU time](copy-sources-and-cost.md#on-120-machines).

**2 and 3. The CPU time is unchanged, and churn is still visible.** Over the mean of the adjacent steady minutes, the pooled p99.9 of 00ab8ab1 is 1.76, 0.92, 0.64 and 1.46 times as high in rebuilds, leaving, returning and four at a time.
The median client's ratios are 1.18, 1.62, 1.55 and 1.50, and the leaders' 1.1, 1.9, 1.8 and 1.6. The aim is 1.25. Pacing took the leaders' slowest 0.1% while nodes leave from 70 ms to 37 and 35, on different machines.

**4. Under churn the p99.9 is an eighth of Kafka's or less, and 0.7 to 1.8 times the floor's.** The run with S3 did not happen.

| What stands in the way | Evidence |
| --- | --- |
| The pooled tail arises outside the leaders | In rebuilds it is 125 ms, with 17 in the leaders and 37 for the median client. The hosts of two clients withheld up to 37 and 46% of their CPU time until the nodes returned. With four rebuilds no client had such steal, and the worst one's 202 ms is not traced. The floor's clients range from 17 to 119 ms too |
| Copies share two cores with commits and with the network's tunnel | While nodes leave, the median server waits for a core 44% of the time instead of 16%. An incoming copy ran beside 73% of the slowest appends, for 20% of the time |
| p50 is 1.4 to 1.5 times the floor's, against 1.2 | The leader has 3.0 of the 13.7 ms, and most records linger for the whole 10 ms |
| Four rebuilds copied 75.5 GB for nodes of 38.3 | In a campaign of one round, no drain has a successor from an earlier one |
