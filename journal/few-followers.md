# Few followers per leader

## Problem

A leader sends one frame per batch to each node that follows any of its partitions, and each of those syncs and responds. Placement preferred nodes
that share groups, but disregarded which of them leads.

## Gain

12 eight-core machines, 400 partitions of 5 replicas, one run of 5 or 6 s per cell, with a fixed placement. The latencies differ by no more than between runs.

| Followers per leader | Appends/s | Cores per node | TCP segments/s per node | p50, p99, ms |
| --- | --- | --- | --- | --- |
| About 6.7 | 60,000 | 1.40 | 54,800 | 12.6, 31.5 |
| 4 | 60,000 | 1.17 | 45,200 | 15.4, 33.0 |
| About 6.7 | 6,000 | 0.93 | 21,200 | 8.2, 22.5 |
| 4 | 6,000 | 0.83 | 17,000 | 9.2, 19.3 |

A run with 11 followers lost one of its four client machines, and is not listed.

## Options

`BenchmarkCampaign` counts the followers that a batch reaches, if each partition is in a third of the batches. Each cell has the value of
a new cluster of 12 nodes, and then the mean during a campaign.

| Rule | One zone | Three zones | 20 topics | Two copies per rebuild |
| --- | --- | --- | --- | --- |
| Shared groups only | 6.2, 7.7 | 6.1, 8.3 | 7.4, 8.4 | 6.2, 8.2 |
| Choose the leader first, and prefer its followers | 5.2, 6.5 | 5.9, 7.3 | 6.9, 7.8 | 5.2, 7.4 |
| Also limit the leaders that a node follows | 4.1, 6.4 | 5.9, 7.4 | 7.0, 7.9 | 4.1, 6.6 |
| **Create on consecutive nodes of a ring; later, prefer the leader's followers** | 4.1, 5.8 | 4.1, 6.0 | 4.1, 6.5 | 4.1, 6.7 |

Five orders of the criteria for moves and leader changes differed by about 0.5 followers at most. A drain must spread five sets of partitions evenly over eleven
nodes, which by my count leaves about 6. Restoring the ring would take copies that only reduce followers, so a cluster ends a campaign with 6 to 8.5.

Above 17 nodes, creation is unchanged. It already forms nearly disjoint sets of five: 120 nodes have 3.03 by this measure, and 2.95 on a ring. The ring also
changes with the membership, so each later topic would add peers.

## Costs

| 12 nodes in three zones, new | Before | Now |
| --- | --- | --- |
| Three nodes fail: chance that a group loses its quorum | 28% | 41% |
| Groups that then lose it | 65 | 45 |
| Replicas that the busiest node of a drain sends or receives | 54 | 49 |
| Leader changes per leadership in a rebuild: one copy; two | 2.05; 2.25 | 2.15; 2.72 |

After 500 rebuilds with two copies, that chance is 93% instead of 74%, for 20 groups instead of 25. On 120 nodes it is 0.14% and then 0.83%, as before.

A node can pass its load only to its four followers. With 13 busy partitions on one of 8 nodes, the busiest node ends with 3 of them and some with none. Counts
also had more local optima, such as 49 and 51 leaders on nodes without a common partition, so small clusters pass leadership through a third node.
