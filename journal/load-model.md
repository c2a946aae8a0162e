# One model of load

**Problem.** Placement counted replicas and leaders, and knew nothing of the machines. On 120 virtual machines, a server's mean Produce time correlated at 0.89
with its steal time, and moving leaders by hand to voters with less steal lowered p99.9 from 259 to 138 ms. The health state `slow` needs three times the
median, and never applied. On unequal disks the smallest filled while the others were at 41%. Three nodes wrote 41 MB/s and three nothing, and `status` said balanced.

## Options

| Option | Verdict |
| --- | --- |
| Weights per node, with counts in proportion | Every pass compares counts of two nodes, and a weight that follows a measurement moves something at each report. |
| A score that every leader minimizes | Steal time correlates at only 0.48 with its own value six minutes later, and each transfer costs clients a retry. |
| **Counts stay the default. A node that is clearly worse sheds above one threshold, and accepts only below a lower one** | Chosen, for disks and for leaders. Equal machines never leave the default. |

Two strains are needed. Steal time and the wait for a core are the machine's, so such a node gives up everything. A busy loop or a long service time may be
due to a hot partition, which would then strain one node after another; such a node keeps its busiest partition. Service time is unknown without leaders, so the
relief itself ends the evidence, and the hold time doubles: a node that is slow only while it leads is relieved 9 times in three hours. Nodes return their strain
with each report, or every new controller leader would give them their leaders back.

## What each part gained

Real processes on a shared, busy machine, one run each. Tails there are noisy.

| Part | Setup | Before | After |
| --- | --- | --- | --- |
| Strain | Six nodes, of which one is stopped for 30 of every 100 ms; 1,500 appends/s with a linger of 10 ms | p99 36 ms, worst 63 | p99 22, worst 34. The node leads nothing after about 25 s |
| Appends of followers | Six nodes; every sixth of 60 partitions takes 4 MB/s | Busiest node at twice the mean | 1.21 times |
| Disk fraction | Disks of 700, 700, 700 and 250 MiB | One full, 11 or 12 of 25 groups under-replicated | 78 to 81% each, healthy |
| Full disks | One partition fills three of six disks | Half of a quiet topic refuses appends | Its worst append takes 122 ms |

Not measured on real clusters: moving a hot leadership before a copy, the controller leader's relief, the order by traffic per byte, and early leadership of
a refilling node. The last is a risk to the tail, because such a node's appends took 15 to 48 ms before copies were paced. It is therefore tied to the node's
measured syncs and wake-ups, and excludes hot partitions. The order by traffic decides which moves open first; among the 64 open ones, the largest still copies first.

A partition that fills its disk would fill any other. A move must therefore leave its target nearer to its own usage than to the source's, and the other
partitions leave instead. That has to happen before the disk refuses appends, so usage includes 10 s of appends, and a change of 2% is reported at once.

Keeping hot partitions off the controller's leader first made the leaders of ten hot partitions on eight nodes uneven. It now applies only with fewer such partitions than nodes.

## Drains and copied bytes

`BenchmarkDrainSpread` drains 125 GB in equal replicas from one of 120 nodes. The busiest receiver got 3.9 times its share of the zone with 100 replicas, and now 1.17;
with 17 replicas, twice the largest replica and now once. Only a drain that would give one node over 2 GiB accepts the new peers.

`BenchmarkTimedRebuilds` rebuilds 120 to 135 nodes of 8 GB, four at a time, at 230 MB/s per receiver. It shows the mean of six runs, in bytes copied per byte held.

| Order; time from a join to the next drain | Successor of the same zone only | Any refilling node |
| --- | --- | --- |
| Zones in turn; 1 s | 1.46 | 1.32 |
| Zone by zone; 1 s | 1.25 | 1.18 |
| Zones in turn; 10 s | 1.52 | 1.44 |
| Zone by zone; 10 s | 1.43 | 1.42 |

**The aim of 1.1 is missed.** The first four drains of each zone have no successor, which alone is 0.10 here, and 0.22 in a campaign of 18. Aborted moves
are 0.03 to 0.05. A node that refills for 10 s before the next drain starts has copied 2.3 of its 8 GB from nodes that stay. Only leaving it idle would avoid that,
and the promise on catch-up leaves 13 s for everything.

## Details: Spare capacity

Every 5 s each node reports the measures below, and the controller leader compares them with the
median of all nodes. Equal machines are thus never strained, however busy they are.

| Strain | For 15 s | The node |
| --- | --- | --- |
| `contended` | Steal time over 1.5 times the median and 12 points above it, or the loop's wait for a core over twice the median and 1 ms above it | Leads only idle partitions |
| `overworked` | The loop over 75% busy and 1.5 times the median, or the service time of appends over 1.6 times the median and 2 ms above it | Keeps its busiest partition and half of the mean leader load |

Large copies avoid a strained node. At most a third of the nodes are strained, of which a much worse one displaces the best, and none if the others' loops would then be over 75% busy. A strain ends a
minute after its measure has fallen below 80% of the limit. That time doubles with each relapse, up to 32 minutes. The controller leader logs
`the strain of a node has changed`.

A node that receives copies gains leaders only while all its measures, and its WAL syncs, are below 80% of their limits, and never a hot partition. The
controller's leader leads no hot partition, and from 32 nodes only idle ones.
