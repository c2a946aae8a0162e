# The main job on up to 1,000 machines

## Questions

One machine starves at about 100 nodes, and cannot lose the power of some of them. So it cannot answer these:

1. Do the tail under churn, the time of a rebuild and the controller's load stay the same from 300 to 1,000 nodes of one core, with ten partitions and 200 appends/s each?
2. How long does a restart of all nodes delay appends?
3. Does every acknowledged record survive real power losses, of single nodes and of all at once?

A run on 300 machines comes first, to find what does not need the full size.

## 300 machines

22a7d88 on 300 servers of one core and 12 clients of four, with TLS, three zones, 3,000 partitions x 3 and 60,000 appends/s from default clients, without the 60 hottest keys. One run.
I gave the machines back before the clients' reports had been copied, so **these are the servers' own timings**, without linger and the client's network.

| Phase | Produce p50 / p99 / p99.9 / worst, ms | TCP segments/s per server | Sockets of the median server | Loop busy, median % | Steal, % |
| --- | --- | --- | --- | --- | --- |
| Steady | 4.1 / 21 / 48 / 258 | 4,630 | 35 | 27 | 14 |
| 20 rebuilds in a minute | 4.5 / 29 / 69 / 369 | 5,300 | | 33 | 13 |
| Steady | 4.8 / 37 / 98 / 313 | 5,370 | 47 | 33 | 15 |
| 30 nodes leave | 6.2 / 49 / 118 / 771 | 5,930 | 71 | 42 | 15 |
| They return | 6.2 / 46 / 121 / 548 | 6,950 | 79 | 42 | 16 |
| All restart within 10 s | 6.8 / 71 / 243 / 1,096 | 7,120 | | 45 | 16 |
| Steady | 5.9 / 40 / 114 / 738 | 6,750 | 102 | 41 | 15 |

Refills of 66 to 148 MB took 2 to 6 s. **Churn slowed the steady state for good.** Client requests rose by only a tenth, so the other packets were between peers: a leader whose partitions have different
followers sends more frames per batch, and probes more nodes per Fetch. [Refills now restore copysets](copysets.md#refills-that-collect-one-copyset).

The phase with power losses failed through the script, which had not synced each node's flags, so no node restarted for four minutes and the waiting sends timed out. With the flags rewritten, the cluster was healthy
within 8 s of the last start.

## 486 machines

At most 500 machines were available. 798d2e5 ran once on 486 servers of one core and 14 clients of six, with 4,860 partitions x 3 and 97,200 appends/s, and otherwise as above. The least round trip was 1 ms,
the median WAL sync 0.5 ms and the mean steal 6 to 8%. **All 44.7 million records were checked by three readers and read again at the end, and no send failed.** The floor and 00061e2 did not run beside it.

| Phase | s | Append p50 / p99 / p99.9 / worst, ms | p99.9 of the median client machine | Readers' p99.9 | In the node: p50 / p99.9 | TCP segments/s per server |
| --- | --- | --- | --- | --- | --- | --- |
| Steady | 60 | 19 / 74 / 154 / 797 | 82 | 229 | 2.8 / 37 | 5,530 |
| 30 rebuilds | 60 | 21 / 252 / 582 / 2,738 | 107 | 803 | 3.0 / 49 | 5,920 |
| Steady | 60 | 21 / 209 / 412 / 1,919 | 90 | 594 | 3.1 / 40 | 5,720 |
| 49 nodes leave | 30 | 22 / 169 / 500 / 2,663 | 277 | 1,597 | 3.6 / 100 | 6,510 |
| They return | 30 | 20 / 71 / 166 / 1,215 | 167 | 309 | 3.5 / 81 | 6,600 |
| Steady | 60 | 20 / 76 / 158 / 7,203 | 131 | 610 | 3.4 / 56 | 6,350 |
| All restart within 10 s | 40 | 23 / 201 / 1,475 / 6,306 | 461 | 2,294 | 3.4 / 105 | 6,620 |
| Steady | 20 | 19 / 84 / 165 / 465 | 129 | 214 | 3.1 / 38 | 6,150 |

The hosts of two clients withheld 31 to 48% of their CPU time from the rebuilds until the nodes left, which set the pooled tail of those three phases.

| Step, in s | Count | Half | 90% | Last | Why the last was last |
| --- | --- | --- | --- | --- | --- |
| Drain of 115 MB in a rebuild | 30 | 1.7 | 2.3 | 3.2 | 0.63 times the median rate |
| Its refill | 26 | 2.2 | 2.9 | 6.3 | 1.6 times the bytes, and 14% steal |
| Drain of 49 at once | 49 | 5.3 | 6.2 | 6.9 | 1.2 times the bytes |
| Their refill | 49 | 3.4 | 4.6 | 6.9 | 2.1 times the bytes, and 16% steal. All were balanced 8 s after the first had joined |

These copies need under a second at 250 MB/s, so the steps mostly wait for the coordination of 30 moves.

| Median / highest server, % | Steady | Leaving |
| --- | --- | --- |
| Computing: user time | 13 / 22 | 15 / 25 |
| Sending and writing: system time | 7 / 11 | 8 / 12 |
| In a WAL sync | 19 / 65 | 19 / 54 |
| Waiting for the core, beside the network's tunnel | 27 / 101 | 36 / 87 |

## Answers

**1. Rebuilds nearly; a tenth leaving, no.** For the median client, rebuilds have 1.24 times the p99.9 of the adjacent steady minutes, leaving 2.5 times and returning 1.5 times. Pooled, they have 2.1, 1.8 and 0.6.
The worst delays exceed the limit of 250 ms above the steady state by 0.7 s or more. While nodes left, a handover ran beside 77% of the slowest appends and an outgoing copy beside 49%, against 7 and 2% of the time.
No node held a request over 845 ms then, so most of the worst delays passed in the clients or on new connections. Above 256 machines this network delays the first packet between two of them, and we did not separate that.

Restored copysets hold through rebuilds: packets rose by 3% instead of 16%, and the nodes' own p99.9 returned to 40 ms. After the return of a tenth they were 11 to 15% above the start, instead of 46%.

The delay of 7.2 s followed the script's own 486 logins at one moment. The node with the most slow appends then held requests for 2.5 s; we infer that it was the one that took the logins.

**2.** The restart of all nodes delayed a thousandth of the appends by 1.5 s or more, and the worst by 6.3 s. The cluster was balanced 13 s after the last node's stop.

**3. Yes.** One node lost power, and 20 s later all did, with the unsynced writes of their volumes. They started over 5.7 s, and the client that we examined had acknowledgements again 8 s after the last start. The worst delay was 33 s.
