# 120 machines

[docs/scaling.md](../docs/scaling.md#120-machines) has the method and the figures of runs A, B and C. They shared one set of
machines, held for 42 minutes. Each run had a newer commit, so they are not repetitions.

## Rehearsal on nine machines

30 partitions and 4,500 appends/s give a node the load that it has among 120. Each row is one run of 40 s.

| Data on | Clients of 4 cores | p50, p99, p99.9 in ms |
| --- | --- | --- |
| The volume that can lose unsynced writes, with a fourth reader | 1 | 13.5, 34, 46 |
| The root disk | 1 | 12.2, 31, 40 |
| The root disk | 2 | 12.9, 32-33, 40-43 |

- That volume's fsync took 0.8 to 1.2 ms against 0.5 to 0.8, and it holds 8 GiB, which one node later reached. So run A used it, and
  B and C the root disk. Their power losses delete the runtime directory and drop the page cache, but lose no write.
- Halving a client's load changed nothing. The large runs had 3,750 appends/s per client on average. Each client had at least 1.3 idle
  cores, and the send lag of run B was 1.7 ms at p99. A client's peak memory was 594 MB after 14 minutes.
- Rebuilds raised p99.9 from 47 to 168 ms, and a repair to 336 ms. Sampling each machine's traffic every 200 ms showed that a drain
  began at twice its rate, while one working node had no idle time. Only drains shared the minimum copy rate. Since 520e597 repairs do too,
  and balancing gets a part of it. That was not measured again on nine machines. On 120, a repair had a p99.9 of 76 and 111 ms.

## Changes to the load generator

| Problem | Rejected | Chosen |
| --- | --- | --- |
| The times of phases are known only afterwards. | A run per phase leaves gaps in the check. | Each second keeps a histogram of two digits, encoded on another goroutine. |
| A record that a later rebuild loses has already passed the tailing readers. | One digest per producer and partition cannot omit what retention has deleted. | A digest per 1,024 offsets, and a reread from a block boundary. |
| franz-go dials a silent node up to 13 times. | A dial timeout of 50 ms is only two round trips at p99.9 here. | 500 ms, and no dial for 1 s after a timeout. |

## One slow machine set the cluster's p99

In run A, the host of one machine took 38% of its CPU time, against 9% for the median. It led the second-hottest partition.

| Steady state of run A | p50 | p99 | p99.9 | To a reader, p99 |
| --- | --- | --- | --- | --- |
| All partitions | 17 ms | 414 ms | 651 ms | 6.2 s |
| Without that partition's share | 16 ms | 50 ms | 70 ms | 58 ms |

Its readers fell a minute behind, and `status` showed a balanced cluster. I replaced the machine before run B, so B and C lack that
case. The SIGKILL figure of run A is that of the share with the killed leader's partition.

| Signal, argued and not measured | Drawback |
| --- | --- |
| Steal time | Misses a slow disk or network. |
| An absolute latency limit | Fires on every node under overload or between distant sites. |
| The controller compares all nodes | Needs a controller leader and more reports. |
| **Commit latency relative to the peers' median, sent in heartbeats** | A node that leads nothing has no measurement, so leaders must return to test it. |

In the simulator, a node with 70 ms of delay leads nothing after 4 to 7 s. In run C the rule fired once during the rebuilds, at 33 ms against
9 ms, and three times during the preload, when some nodes took 0.5 to 3.6 s. Two busy loops on the hottest leader raised p99 to 129 ms and did
**not** trigger it. Its gain on a machine like that of run A is therefore not measured.

## Two hot partitions on one node

When eight nodes left in run B, 2.2 GB went to the leader of the hottest partition, which matches the size of the second-hottest. For 15 s, p99 was 210 to 385 ms. A required
move of a warm partition now avoids the leaders of others. That change came after run C and has only a unit test. Run C began with the same placement, and its
first baseline has a p99 of 73 ms, with that leader's partition as the worst. Its ratio of 1.07 is thus too favorable. The later baseline gives 1.88.

## Late replies

The plan was to drain and undrain a node while all its packets are 2 to 5 s late. Its links did not last:

| Delay | Result |
| --- | --- |
| 2 s plus up to 3 s of jitter | The node counted as unreachable. |
| 2 s | Links formed and ended with the silence timeout every 9.2 s. TCP probably sends only once per round trip after its timeouts. |
| Raised in seven steps to 2 s | Links failed from 1.25 s on. |

I left the timeout alone, because such a node would get leaders if it counted as live. The large runs therefore delay only the last packets of the old
process. They reach closed connections, so this tests the rejoin and not the identity check, which [the relay](stale-acknowledgements.md) tests. Ordinary churn
made nodes drop over 1,100 stale messages in each of runs B and C.

The third attempt showed the cost of short client timeouts. At 600 ms of delay the node kept its leaders, and no client could connect within 500 ms, so
appends took up to 27 s. That was before slow nodes handed over.

## Misses

| Miss | Measured limit, or what is known |
| --- | --- |
| p99 of 10 ms, p99.9 of 25 ms | Beside the load, one bare round trip took 18 to 22 ms at p99 and 25 to 29 ms at p99.9, and an append needs two. Idle, it took 8.5 and 14 ms. The machines have a [CPU quota](replication-batches.md). |
| Ratio of 1.5 | The baselines of one run differ by up to 1.75x, so two runs cannot settle it. |
| 250 ms for a planned change | Most peaks are at the start of a drain. A share uses 25 partitions, so it rarely has a connection to the new leader. In the same eight drains, unshared producers waited 106 to 140 ms and shares 200 ms. They had a 40th of the rate each, so they sample the maximum less often. Peaks of 300 to 420 ms were not traced. |
| Readers within 10 ms | Not traced. franz-go also cancels a reader's fetches after a leader change, and reconnects. |
| 2 s when a zone is cut off | In run A, 15 of 16 producers were within 1.9 s. A third of the brokers are silent, and each that a Metadata request tries costs 500 ms. That fits, but was not traced. |
| 167 MB/s for every refill | The lower bound was below it for 16 of 30 nodes in run B and 8 of 29 in run C. A refill of 7 s includes the join and is sampled every 2 s, so many of these may have met it. The slowest, at 110 MB/s, cannot be explained that way. |
| Backlog replay | 16 shares replay at once, which is more than one reader would do. For 9 s, p50 doubled, and the worst delay was 0.49 s. |

## Other events

- During run C one machine was lost without being part of the plan, while four others were down. The worst delay was 1.6 s. It was replaced under its name, and its
  samples are missing.
- `CHURNLOG_ADMIN` made all 16 shares poll the status twice a second, in all runs. The figures include that load, and `load.sh` now unsets the variable.
- 120 empty nodes were members 0.6 s after `init`, and 400 partitions were balanced 1.7 s later.
