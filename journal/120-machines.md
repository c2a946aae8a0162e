# 120 machines

[The last section](#runs-of-the-first-release) has the method and the figures of runs A, B and C. They shared one set of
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

## Runs of the first release

These runs had injected delay and no linger.

![Append latency during run C](120-machines.svg)

No run lost, duplicated, reordered or altered a record, and no send failed.

| Run | Commit | Content | Acknowledged, and checked by 4 readers | Reread at the end | `verify` |
| --- | --- | --- | --- | --- | --- |
| A | 520e597 | Failures, on volumes that lose unsynced writes | 20,444,719 | all | not run |
| B | 4749f69 | Churn | 42,369,225 | the last 7 minutes | passed |
| C | ae91511 | Both | 52,277,631 | the last 7 minutes | passed |

### Churn

Latencies are in ms, and each cell has runs B and C.

| Phase | p50 | p99 | p99.9 | Worst delay | To a reader, p99.9 |
| --- | --- | --- | --- | --- | --- |
| Before the churn | 15, 16 | 48, 73 | 66, 98 | 179, 145 | 81, 120 |
| 30 rebuilds, three at a time | 18, 17 | 59, 59 | 99, 105 | 343, 418 | 147, 161 |
| 12 nodes are added at once | 19, 17 | 61, 52 | 97, 74 | 173, 250 | 169, 165 |
| 8 are removed at once | 19, 17 | 272, 49 | 377, 84 | 451, 214 | 606, 160 |
| After the churn | 17, 16 | 56, 43 | 75, 56 | 150, 130 | 86, 68 |

| During rebuilds | Target | Runs B, C | Met |
| --- | --- | --- | --- |
| p99.9 over that before; after the churn | 1.5 | 1.52, 1.07; 1.32, 1.88 | Against the slower baseline only |
| p99, likewise | 1.25 | 1.23, 0.80; 1.06, 1.36 | In three of four comparisons |
| p99; p99.9 | 10; 25 ms, plus the injected delay | 59, 59; 99, 105 ms | No |
| Worst delay | 250 ms | 343, 418 ms | No |
| Reader p99.9 above the append's | 10 ms | 48, 56 ms | No |
| Refill from process start: all nodes; the slowest | 167 MB/s | At least 163, 171; 108, 110 MB/s | On average in C; not shown for every node |

An append needs two round trips, and on these machines one [takes](#machines) 18 to 22 ms at p99. A client that has no connection to
a new leader also needs its handshakes. During eight short drains, producers that were connected to all brokers waited at most 140 ms,
or 112 ms with franz-go's defaults, and the others 200 ms.

In run C, a node held 1.3 to 4.5 GB. The median drain took 8.0 s, the removal and restart 0.9 s, and the refill 6.8 s. Refills were
sampled every 2 s, so their rates are lower bounds.

### Failures

| Event | Worst append delay in runs A, C | Target |
| --- | --- | --- |
| SIGKILL of the hottest leader | 0.30, 0.34 s | 0.5 s |
| Silent power loss of the hottest leader | 1.69, 1.69 s | 2 s |
| The same for the controller leader | 1.70, 1.68 s | 2 s |
| 4 added nodes disappear silently (runs B, C) | 1.64, 1.61 s; 0.22, 0.58 s during the repair | 2 s |
| 3 nodes are wiped and rejoin while their old packets are 2 to 5 s late | 1.66, 1.75 s | 2 s |
| A zone is cut off for 20 s | **3.95, 2.15 s** | 2 s |

| All 120 restart within 10 s | Every partition writable after the last start | Target | Replicas moved |
| --- | --- | --- | --- |
| After SIGTERM | 1.3, 0.9 s | 5 s | 0 |
| After a power loss | 3.3, 1.5 s | 5 s | 0 |

### Machines

The servers are two-core AMD EPYC virtual machines, whose speeds differ by up to 2x. Their network is a user-space tunnel, which with the
kernel takes more CPU time than churnlog. Figures are for the median machine, with the highest in parentheses.

| | Idle | Under load, run B |
| --- | --- | --- |
| Round trip between zones: p50, p99, p99.9 | 3.7, 8.5, 14 ms | 3.9, 22, 29 ms |
| 4 KiB write and `fdatasync`: p50, p99, p99.9 | 0.6, 2.2, 4.1 ms | 0.8, 6.9, 19 ms |
| CPU of the machine, in % of a core: busy; stolen by its host | 10; 1 | 128; 21 |
| CPU of the node | 1.9 (4.7) | 51 (57) |
| CPU of the controller leader | 2.5 | 52 |
| Resident memory | 31 (40) MB | 111 (181) MB |
| Sockets | 16 (33) | 32 (53) |

During rebuilds, the controller leader uses no more CPU time than other nodes, and has up to 150 sockets.

### Method

Each of three zones has 40 servers, and delay is injected up to a nominal round trip of 3 ms between zones. Nodes run with `--secret-file` and
`--dead-node-timeout 1m`. 16 client machines, with 68 cores of which half are busy, each run one share of [`load.sh`](../docs/benchmark.md#many-machines):
60,000 appends/s of 1 KiB with Zipf keys, to 400 partitions of 5 replicas with 8 minutes of retention.

| Phase | Commands in `bench/cluster` |
| --- | --- |
| Rebuilds | `node.sh DIRECTORY rebuild` on another server every 6 s. Each server drops its page cache once a minute. |
| Autoscaling | `start` on 12 more machines. Then `remove` on 8, while the other 4 are later cut off and wiped. |
| Power loss | Drop the machine's packets and kill its processes, then `boot`. Only in run A does the volume lose unsynced writes. |
| Late packets | Delay what the machine sends, `wipe`, end the delay for new packets, and `start`. |
| Restart | `stop` or a power loss on all, then `start` or `boot` 2 to 10 s later. The last one runs `wait-writable.sh`. |
| Figures and plot | `churnlog bench merge share-*.json --interval rebuilds=100s-295s --html report.html` |
