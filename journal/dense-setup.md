# The dense load on many machines

## Questions

The load is 1 GB/s from 9,000 default producers to 50,000 partitions, read three times by 1,000 groups. One machine cannot give ten nodes eight cores each, so it cannot answer these:

1. At which rate does a node of eight cores with 5,000 replicas and 7,000 connections saturate, and in what: the consensus loop, the I/O loops, the disk or the network?
2. How long do a drain and a refill take under that load, and what do they cost the appends?

Twelve servers with two fifths of the load have the same work per node, and are the smallest cluster that answers them. Thirty follow once the bottleneck is known.

## The first run on 12 machines

abf7381 on 12 servers and 10 clients of eight cores, with TLS, no injected delay and a least round trip of 2 ms. 800 topics, 20,000 partitions x 3, 3,600 producers and 400 groups, with two minutes of retention.
The full load of these servers is 400,000 appends/s. Each rate had 15 s of warm-up and 30 s of measurement, once. All 41.8 million records were checked, and no send failed.

| Appends/s | Acknowledged/s | p50 / p99 / p99.9, ms | Cores of the node; of its machine | Consensus loop busy, median % | Steal, mean and highest % |
| --- | --- | --- | --- | --- | --- |
| 50,000 | 50,300 | 37 / 342 / 1,253 | 2.2; 3.3 | 63 | 15; 29 |
| 100,000 | 100,300 | 47 / 545 / 1,425 | 2.7; 4.1 | 77 | 9; 57 |
| 200,000 | 197,400 | 268 / 2,834 / 6,160 | 3.0; 4.5 | 90 | 13; 38 |
| 400,000 | 342,500 | 5,472 / 29,622 / 37,487 | 3.2; 4.7 | 78 | 14; 29 |

At 100,000/s a drain of 3.2 GB took 27 s, and the cluster was balanced 50 s after the successor had joined. The machines' network tunnels take 1.1 cores.

| Finding | Evidence |
| --- | --- |
| The consensus loop waits for memory | 27 µs per applied entry, three to four times the figure of one machine. Prefetch instructions alone had 15% of its samples. The heap had 4 KiB pages under nested paging. |
| Reads cost as much as appends | A Fetch names about 12 partitions. Confirming them was a third of the loop, and finding their topics an eighth of the I/O loops. |
| Our own handovers made the tail | Nodes with 1,667 leaders made up to 17,000 transfers in six minutes, of which 1,000 followed stalls. One ran beside 60 to 100% of the slowest appends. |
| Overload fed itself | At 400,000/s followers fell out of the log, and nodes sent twice the necessary bytes. |

## The second run

Do parallel lanes, huge pages and reads on the I/O loops lower the cost on these machines, whose memory latency one machine does not have? The same setup answers that.

bc90009, on other machines, of which one had 65% steal throughout. Half of the nodes had `GOGC=300`, which made no visible difference. All 55.5 million records were checked, and no send failed.

| Appends/s | Acknowledged/s | p50 / p99 / p99.9, ms | Cores of the node; of its machine | Consensus loop busy, median % |
| --- | --- | --- | --- | --- |
| 100,000 | 100,300 | 40 / 1,188 / 2,032 | 3.1; 4.5 | 50 |
| 200,000 | 179,700 | 54 / 20,578 / 30,540 | 3.4; 5.1 | 61 |
| 400,000 | 296,000 | 8,651 / 46,400 / 55,050 | 3.5; 5.1 | 60 |

The median at 200,000/s fell to a fifth, but the tail was far worse. The starved node's leaders went to the two other nodes of its copyset, one of which then completed only 750 to 2,500 appends/s.
[Dense nodes now have more peers](copysets.md#dense-nodes). At 400,000/s nodes sent 500 to 650 MB/s of Fetch responses and accepted 470 connections/s each, probably because franz-go discards its fetches in flight after a leader change.

## The third run

Do paced handovers and more peers keep one starved machine from overloading others? The same setup answers that.

e64a86b, on machines of which three had 30 to 46% steal, and one client 53%. All 62 million records were checked, and no send failed.

| Appends/s | Acknowledged/s | p50 / p99 / p99.9, ms | Cores of the node; of its machine | Consensus loop busy, median % |
| --- | --- | --- | --- | --- |
| 200,000 | 200,900 | 77 / 2,949 / 8,454 | 3.4; 5.1 | 75 |
| 200,000 during a rebuild | 200,400 | 80 / 1,974 / 5,767 | 3.5; 5.3 | 88 |
| 400,000 | 327,800 | 5,571 / 58,982 / 71,303 | 3.5; 5.2 | 62 |

Yes: no node made more than 3,500 transfers, and half of the full load was carried. A drain of 5.6 GB took 29 s, but the cluster was not balanced before the run ended.
**The machines' limit is packets.** Their network passes through one thread, which was 89 to 95% busy at 200,000/s, and round trips then exceeded a second.

## Thirty machines

1. Which rate do thirty machines carry under a rebuild, and which does the floor carry on them with one request per record?
2. Beside them, on twelve more servers with an S3 store: do a drain and a refill take 60 s each when the history is remote?
