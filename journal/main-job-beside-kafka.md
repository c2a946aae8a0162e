# The main job on 120 machines, beside Kafka and the third release

## Questions

One machine has one disk, no round trip and equal processes, and holds no 8 GB per node. So it cannot answer these:

1. With default clients and 8 GB per node, how do the tails under churn of churnlog, 00061e2, Apache Kafka and the floor compare on the same machines?
2. Do leaders that follow measured stalls lower the tail where the hosts withhold CPU time, and bring churn within 1.25 times the steady state?
3. With a real S3 server on other machines, do a drain and a refill take 10 s each?

The smallest cluster that answers them is the full one, because a tenth of it must be several nodes per zone, and steal differs only between many hosts.

## The runs

120 two-core servers and 16 four-core clients, with TLS and no injected delay. [The manual](../docs/performance.md#beside-apache-kafka) has the command. In order: the floor, Kafka, 00061e2, the floor,
d56f358, and d56f358 with remote storage, each once. They checked 40.8, 40.8 and 49.8 million records without remote storage, and no send failed. churnlog had three zones, and was rebuilt zone by zone; Kafka had no racks.
No probe ran: the least round trip of these machines is 2 ms, and the median server's mean WAL sync was 0.5 ms. Durable Kafka did not run.

The limit of an append is the floor with batches of 10 ms, pooled over 60 s: p50 11.6 and 11.9, p99 45 and 50, p99.9 93 and 106, worst 384 and 263 ms. It cannot avoid slow machines, so its tail is no lower bound.

| Phase; p50 / p99 / p99.9 / worst, in ms | d56f358 | Its readers' p99.9 | Steal, % | 00061e2 | Steal, % | Kafka, default | Steal, % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Steady | 16 / 42 / 75 / 199 | 112 | 16 | 20 / 99 / 237 / 626 | 22 | 42 / 348 / 533 / 1,076 | 14 |
| Rebuilds | 16 / 48 / 90 / 612 | 123 | 16 | 21 / 101 / 225 / 694 | 20 | 49 / 348 / 729 / 1,644 | 14 |
| Their last refill | 16 / 45 / 77 / 226 | 102 | 17 | 18 / 68 / 134 / 336 | 18 | 38 / 328 / 582 / 1,770 | 12 |
| Steady | 16 / 45 / 69 / 243 | 93 | 16 | 18 / 67 / 141 / 467 | 17 | (25 / 291 / 582 / 1,453) | 10 |
| 12 nodes leave | 17 / 48 / 88 / 329 | 132 | 15 | 20 / 100 / 225 / 841 | 16 | 95 / 9,503 / 9,896 / 10,239 | 12 |
| They return | 17 / 43 / 70 / 226 | 93 | 16 | 17 / 70 / 192 / 655 | 14 | (31 / 432 / 660 / 8,229) | 11 |
| Steady | 17 / 43 / 65 / 199 | 89 | 18 | 17 / 75 / 151 / 473 | 12 | (50 / 8,389 / 9,699 / 10,483) | 11 |
| Four rebuilds at a time | 16 / 42 / 76 / 241 | 103 | 16 | 18 / 98 / 218 / 590 | 13 | (60 / 4,915 / 6,292 / 6,454) | 14 |
| Their refills | 16 / 43 / 78 / 240 | 119 | 15 | 17 / 87 / 215 / 802 | 13 | (61 / 750 / 1,270 / 1,896) | 14 |
| Steady | 16 / 46 / 97 / 362 | 127 | 17 | 17 / 67 / 164 / 744 | 15 | (32 / 309 / 471 / 915) | 11 |
| Steady, `rebalancing off` | 17 / 61 / 116 / 369 | 155 | 16 | | | | |
| Steady, on again; 3 GB moved | 18 / 59 / 103 / 318 | 158 | 18 | | | | |

My schedule was too short for Kafka. Its actions overran their phases, so the cells in parentheses do not match their row: its return fell into the third steady phase, and only the first is free of churn.
Its delays of 9 s were not traced, and may depend on the throttle, for which one value was tried. For d56f358, the phases of leaving, returning and refills were 5 to 20 s longer, and the warm-up 15 s shorter.

## Where the time of d56f358 went

The limit of a copy is the median node's bytes at 250 MB/s.

| Step, in s | Count | Half | 90% | Last | Limit | Why the last was last |
| --- | --- | --- | --- | --- | --- | --- |
| Drain in a rebuild | 2 | 26 | 40 | 40 | 33 | It had a successor, and ran at that one's rate |
| Drain of 12 | 12 | 34 | 42 | 44 | 36 | 1.1 times the bytes, with 33% steal |
| Refill of 12 | 12 | 39 | 65 | 67 | 34 | 0.68 times the median rate, with 30% steal and a machine that was 90% busy |
| Drain of four | 4 | 51 | 60 | 60 | 37 | 36% steal. 00061e2 needed 21 to 25 s for its first four; not traced |
| Refill of four | 4 | 43 | 60 | 60 | 32 | 21% steal, but its cores were half idle in the second half, while its WAL syncs took 15 to 57 ms |

| Mean ms of a Produce request in its leader | Total | Admission queue | Leader's WAL sync | Further wait for a quorum | Other stages |
| --- | --- | --- | --- | --- | --- |
| Typical: steady; leaving | 4.5; 5.4 | 0.8; 1.2 | 1.1; 1.2 | 2.5; 2.7 | 0.2; 0.3 |
| Slowest 1%: steady; rebuilds; leaving | 22; 26; 34 | 4.8; 4.8; 5.7 | 6.9; 7.6; 12 | 9.4; 12; 14 | 1.3; 1.6; 2.8 |
| Slowest 1%, with `rebalancing off` | 37 | 5.5 | 16 | 13 | 2.5 |

A typical Fetch takes 0.4 ms without its long poll. The slowest 1% take 20 to 32 ms, of which 95% is the confirmation of leadership.

| Median / 90% / highest server | Steady | Rebuilds | Leaving |
| --- | --- | --- | --- |
| Computing: user time, % of a core | 17 / 22 / 29 | 17 / 24 / 30 | 20 / 26 / 33 |
| Sending and writing: system time, % of a core | 15 / 17 / 21 | 15 / 18 / 26 | 18 / 21 / 33 |
| On disk: in a WAL sync, % of the time | 25 / 37 / 55 | 26 / 37 / 53 | 25 / 35 / 51 |
| Waiting for a core, % of one | 24 / 42 / 72 | 27 / 59 / 153 | 48 / 81 / 188 |
| Machine idle, % | 49 / 61 / 75 | 47 / 57 / 68 | 43 / 52 / 71 |
| Withheld by the host, % | 11 / 36 / 60 | 12 / 36 / 63 | 10 / 33 / 62 |

## Answers

**1. Under churn, the p99.9 is 70 to 90 ms: below the floor's, 0.35 to 0.40 times that of 00061e2, and an eighth of Kafka's or less.** The runs are 20 minutes apart, with different steal.

**2. Nearly.** Over the mean of the adjacent steady minutes, the ratios are 1.26 for rebuilds, 1.31 for leaving, 1.04 for returning and 0.94 for four at a time. The steady minutes themselves range from 65 to 103 ms.
Nodes made 2,759 stall handovers in 17 minutes. In the one minute without them and without strains, the leaders' own p99.9 was 54 ms against 33 and 37 beside it, and the clients' 116 against 97 and 103.

| Miss | Evidence | Next, not tried |
| --- | --- | --- |
| **4 of 18 refills ran at 139 to 155 MB/s.** 00061e2 had none below 182 | Three receivers were 90% busy or withheld, while the node had 0.45 cores. The fourth waited for its disk | [Since traced and changed](starved-receivers.md) |
| 1.31 while nodes leave | An incoming copy ran beside 56% of the slowest appends (17% of the time), and an outgoing one beside 46% (19%) | Pace copies by the leader's tail instead of its mean |
| p50 is 1.3 to 1.5 times the floor's, against 1.2 | The leader has 4.5 of 16 ms, and most records linger for the whole 10 ms | |
| The worst delay in rebuilds was 612 ms, against 199 and 243 beside them | No leader held a request for more than 122 ms, so the rest was spent outside it. One client had it on all its partitions, while its host withheld 78% of its CPU time. The other 15 had at most 137 ms in those seconds | |
| Readers have 1.3 to 1.53 times the append's p99.9, against 1.5 | The confirmation, above | |
| Two rebuilds copied 1.48 times their nodes' data, and four at a time 1.78 | The first drain has no successor, and the last refill no drain. These campaigns are too short for anything else | A longer one, with `refill-delay` |

## With remote storage

The same machines and load, with 1 GB preloaded per node and the default local retention. SeaweedFS ran on four more machines of eight cores, with one S3 endpoint.
Tailing readers checked all 26.4 million records, and no send failed. Nothing was read back from the store by a client.

| Phase | Length, s | p50 / p99 / p99.9 / worst, ms | Readers' p99.9 |
| --- | --- | --- | --- |
| Three steady phases | 60 each | 17-18 / 59-65 / 109, 102, 106 / 230-364 | 150-168 |
| Five rebuilds, each until the cluster is balanced | 60 | 17 / 59 / 95 / 318 | 125 |
| 12 nodes leave | 30 | 19 / 82 / 172 / 459 | 223 |
| They return | 35 | 19 / 83 / 146 / 317 | 266 |

| Step, in s | Half | 90% | Last | Why the last was last |
| --- | --- | --- | --- | --- |
| Drain in a rebuild | 4.2 | 11 | 11 | It held 3.2 GB, against a median of 1.0 |
| From its successor's join until balanced | 6.1 | 12 | 12 | It received 2.5 GB, at 213 MB/s |
| Drain of 12 | 2.8 | 3.3 | 4.7 | 2.5 times the median bytes |
| Refill of 12 | 3.1 | 5.3 | 6.8 | 4.6 times the median bytes. All were balanced 7.2 s after they had joined |

**3. Yes, in 16 of 17 rebuilds.** The five single ones ran before the preload had left the nodes: their sum was 151 GB two minutes into the load, and about 35 GB only after five and a half.
The fullest node grew for four and a half minutes, to 3.1 GB, which fits a hottest partition that deleted nothing. Whether the store or the pacing of uploads held it back was not traced.

The steady p99.9 of 102 to 109 ms compares with 65 to 103 in the run before, which ended at 103, so the cost of uploads is not separated from the drift. Leaving and returning took it to
1.7 and 1.4 times the steady value, in phases of only 30 and 35 s.
