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
