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

dbe6369 ran once on 30 servers and 24 clients of eight cores, with 2,000 topics, 50,000 partitions x 3, 9,000 producers, 1,000 groups and two minutes of retention.
The servers held 283,000 sockets and 2.0 GB of memory each. Creating the topics took 10 s. A round trip took at least 2 ms, the median WAL sync 0.5 ms, and the hosts withheld 4 to 5% of the CPU time.
**All 155 million records were checked, and no send failed.** Kafka and 00061e2 did not run.

| Offered appends/s | Phase | s | Acknowledged/s | p50 / p99 / p99.9 / worst, ms | Readers' p99.9 | Cores of the node; of its machine |
| --- | --- | --- | --- | --- | --- | --- |
| 400,000 | The clients connect | 30 | 397,700 | 122 / 7,373 / 12,845 / 24,198 | 13,632 | 3.8; 5.6 |
| 400,000 | Steady | 60 | 400,400 | 82 / 811 / 1,991 / 9,339 | 2,343 | 3.6; 5.5 |
| 400,000 | One rebuild | 49 | | 107 / 959 / 2,621 / 8,957 | | |
| 400,000 | Its last 40 s and the minute after | 100 | 399,600 | 100 / 1,049 / 5,014 / 13,745 | 5,669 | 3.7; 5.6 |
| 700,000 | Steady | 30 | 633,200 | 1,712 / 18,743 / 35,127 / 60,323 | 41,943 | 3.9; 6.0 |
| 1,000,000 | Steady | 25 | 777,500 | 5,997 / 34,341 / 44,040 / 60,848 | 53,740 | 4.0; 6.0 |

The drain of 5.3 GB took 17 s. The successor received 5.4 GB in 22 s, and the cluster was balanced 30 s after its join. At 250 MB/s each step would take 21 s.

| At 400,000/s | Median server | Highest |
| --- | --- | --- |
| Computing: user time, % of a core | 270 | 289 |
| Sending and writing: system time, % of a core | 96 | 104 |
| In a WAL sync, % of the time | 25 | 39 |
| Waiting for a core, % of one, on a machine that is 27% idle | 251 | 292 |
| Consensus loop busy, % | 77 | 90 |

A typical append spent 35 ms in its leader, 24 of them waiting for a follower. The node with 28% steal had two thirds of the slowest appends.

**1. The target of 1 GB/s is missed: 400 MB/s are carried, with a tail of seconds.** The network's one thread was 82 to 97% busy at that rate on the three servers that we sampled.
The floor ran first on 24 of the servers, with `-replicas 3 -connections 3000`. It sends one request and one response per record, and has no Fetch requests, no TLS and no wait between a client's records.

| The floor's rate, scaled to 30 servers | Result in 15 s | The network's thread, % busy |
| --- | --- | --- |
| 500,000/s | The median client had a p50 of 8.5 ms and a p99.9 of 20; the worst had 21 and 2,034 | 54-69 |
| 1,000,000/s | 9 of 24 clients ended over 4 s behind, and 6 more had a p50 of 0.9 to 3.4 s | 77-98 |

So the machines' limit for this shape is between 500 and 1,000 MB/s, and churnlog is within 1.25 to 2.5 times of it. That does not show twice the limit. Its latency is ten times the floor's or more, because it also
answers a Fetch for nearly every record and sends frames to 15 followers. What stands in the way is packets per record, and then 270 µs of CPU time per append and its three reads and copies.

**2. Yes, at 35% of the load.** With 140,000 appends/s, SeaweedFS on four more machines, and a gateway beside each node, all 47.6 million records were checked and no send failed. Nothing was read from the store by a client.
A node's data stayed at 6.6 to 6.9 GB once the uploads had begun. The drain took 20 s, the refill 25 s for 5.0 GB, and the cluster was balanced 39 s after the join. One node made 910 uploads per GB.
The p99.9 was 655 ms before the rebuild and 791 during it. The last 40 s had 12,845 pooled, but 255 for the median client; we did not trace that.
