# One copy per rebuild

## Problem

A rebuild wrote 1.9 times the node's data: a drain spread it, and a refill collected as much. Starting the next drain early did not
help, because balancing had already opened moves to the empty node, and the planner counts open moves as completed.

## Options

| Option | Consequence |
| --- | --- |
| Leave a joined node empty for some seconds | Not built. The catch-up guarantee counts from the process start, and allows 6 s for 1 GB. |
| A flag that names the replacement | Not built. Scripts and autoscalers would have to know both machines. |
| **Pair a leaving node with a refilling one of its zone, and abort what that replaces** | Chosen. It needs no state but the open moves. |

`BenchmarkCampaign` rebuilds every node once, and counts the first drain and last refill of each zone. Moves complete instantly, so it omits
what aborted moves have copied.

| Nodes, zones | Copies per replica: refill first | With successors |
| --- | --- | --- |
| 12, 1 | 2.00 | 1.08 |
| 12, 3 | 2.08 | 1.13 |
| 120, 3 | 1.88 | 1.02 |

With three rebuilds at once among 120 nodes, the drains after the first three took 641 copies for 632 replicas.

On 12 eight-core machines at 60,000 appends/s, in one run, seven nodes that used 1.8 to 3.2 GB of disk were rebuilt in 4.5 to 8.8 s each. Together
they used 18.1 GB, and 16.1 GB were copied, without the last refill. Stop, wipe and join took 0.9 to 1.4 s of each.

## Which moves to abort

In bytes, an abort always wins: a balancing move that finishes forces a second copy, however little it has left. But a drain that is nearly done should not
start again, and a canceled drain wastes the aborted bytes. So nodes add their progress to their reports, and a move that is past half stays.

The first version could livelock. The tests closed most moves between two plans, while in a cluster an abort takes milliseconds and a copy minutes. A test that
closes only aborted moves failed at its first seed. I fixed three causes one after another: balancing took replicas off the successor, a move was judged in another order
than it had been planned in, and an abort changed the zone's share. A fourth appeared at seed 2,303. The rule that ended this needs no case analysis:
only a move that is older than the join or the drain is aborted.

Two leaving nodes often share groups, and a group has one open move. Modeling only that one let balancing fill the second successor with other groups. Moves that
cannot open yet are now modeled too.

## Leaders

The successor led the fewest partitions, so it was the first choice for those of the draining node. On the cluster, their appends took 15 to 48 ms on average during the
copy, and the others 5 ms. It now leads nothing until it is full, so each leadership changes twice.

One change would do if the draining node led until the end. Its partitions would then either move last, onto a node that still copies, or have six voters
meanwhile. A drain would also no longer take the leaders off a failing machine at once. I built neither.

## Idle time and limits

I expected pauses between waves of moves, and meant to raise the limits. In the simulated cluster, a node with about 180 empty replicas is retired 135 to 203 ms after the
request, and a rebuild whose copy needs 3.25 s takes 3.46 to 3.54 s, of which the join is 0.21 s. The 64 open moves are topped up within 250 ms, and hold
1.5 GB at the reference load. The limits stay.

Required moves now open largest first. With exponentially distributed sizes on 12 nodes, the preference for existing followers then gave one target 18% of a drain's bytes.
Preferring targets that have less than a tenth of the remaining bytes gives 10.7%, and an eighth gives 13%.

## Internal groups

They shrank from 5 voters to 4 once the only possible target had been down for 10 s, or 3 s if it was empty. In a campaign that target is the node that has
just returned, and the script no longer waits for it. The drain now waits until that node is dead or removed. Waiting without a limit would let one terminated machine
block a scale-in for the 24 hours until its retirement.

## Why 120 machines copied 1.56 times

Twelve rebuilds, one every 10 s with zones in turn, copied 1.56 times the nodes' data. I expected replicas that move twice. The timed model of that run gives 1.52, and finds almost none:
0.75 go from draining to staying nodes, 0.46 from staying to refilling ones, and only 0.29 directly. A refill ends before the next drain of its zone begins, and with five replicas in
three zones, a drain can give at most 40% to a node of another zone. The first drains and the last refills have no partner at all.

Each cell has the copies per byte and the mean peers, as the mean of four clusters of 120 to 129 nodes with 2.4 GB each.

| Variant | 12, one per 10 s | 60, one per 10 s | 120, four at a time | The same, zone by zone |
| --- | --- | --- | --- | --- |
| Default | 1.52; 9 | 1.61; 18 | 1.39; 22 | 1.32; 21 |
| Drains prefer nodes that were already rebuilt | 1.89; 15 | 1.69; 21 | 1.35; 24 | 1.31; 25 |
| Refills rank shared groups before the donor's count | 1.56; 9 | 1.68; 17 | 1.39; 21 | 1.34; 20 |
| A refill waits 10 s for a drain | 1.44; 9 | 1.39; 15 | 1.20; 17 | 1.13; 13 |
| 30 s | 1.25; 8 | 1.11; 9 | 1.14; 15 | 1.12; 12 |
| 60 s | 1.25; 8 | 1.10; 9 | 1.12; 15 | 1.13; 13 |

Only waiting helps, and it also keeps the mesh of links narrow, because whole copysets are inherited. It is the setting `refill-delay`. The default stays 0: the guarantee allows
14 s for 2.4 GB, counted from the process start. The drains of the second column also take 14 s instead of 10, because each then has one receiver.

A drain without a successor took 9.9 s at the median, which is its bytes at the 250 MB/s that its receivers share while appends are delayed. By calculation, the aim of twice its largest replica needs at least twice that
rate. [A drain of 1,000 MB/s raised the service time by half](background-transfers.md#the-signal), so the rate stays.

## `refill-delay` on real processes

Twelve nodes in three zones held 50 MB each, under default franz-go clients that checked every record. Each was rebuilt once, 2 s after the previous join, in one run per row.

| Order | `refill-delay` | Copies per byte | Campaign, s |
| --- | --- | --- | --- |
| Zones in turn | 0 | 2.04 | 35 |
| Zones in turn | 15 s | 1.54 | 49 |
| Zone by zone | 6 s | 1.51 | 42 |

The aim of 1.1 is out of reach of a short campaign. The first drain of a zone has no successor, so n rebuilds in it copy at least (n + 1) / n times their data, which is 1.25 here. That drain also enlarges the nodes that are rebuilt next.
Joining a spare node before the first drain avoids both: `TestRefillDelayKeepsANewNodeEmptyForTheNextDrain` shows it receive exactly the leaving node's replicas.

## Two more attempts without a delay

`BenchmarkTimedRebuilds` rebuilds 120 nodes of 8 GB, four at a time. Each cell has the copies per byte and the mean peers, for 1 s and for 10 s between a join and the next drain.

| Variant | Zones in turn | Zone by zone |
| --- | --- | --- |
| **Default** | 1.33, 22; 1.46, 24 | 1.18, 15; 1.42, 25 |
| A successor also aborts the moves that are past half | 1.34, 21; 1.48, 23 | 1.17, 13; 1.41, 24 |
| A refill takes from the oldest nodes, which a campaign drains next, instead of restoring a copyset | 1.39, 23; 1.60, 27 | 1.24, 17; 1.57, 29 |

Neither is kept. **What stands in the way of 1.1 is the schedule of the operator.** With k rebuilds at a time, the first k drains of a zone have no successor and its last k refills no drain, so n rebuilds copy about (n + k) / n times their data.
That is 1.10 for a zone of 40 with four at a time. For the short campaigns on 120 machines it is 1.5 and 2, and those measured [1.48 and 1.78](main-job-beside-kafka.md#answers). The rest is what a new node copies before the next drain begins,
and it cannot wait for that by default: some refills already take longer than the guarantee allows.

The single copy also has a price. A drain with a successor runs at that node's rate, and one on 120 machines took 73 s instead of 25 behind a starved successor.

## Details: One copy per rebuild

A node *refills* from when it is a fifth below the mean replica count of its zone until its last incoming move closes. It first gets the replicas with the
most traffic per byte. If another node is leaving meanwhile, the refilling node is its *successor*: it receives that node's replicas directly, up to its
share. One of the same zone goes first, and others take what the zone spread allows.

Earlier moves that this makes unnecessary are aborted, unless they have copied more than half. A replica leaves its old node only once the new
one has caught up, so the successor may fail, and the drain may be canceled, at any time. To copy least, rebuild zone by zone, and start each drain as soon
as the previous node has joined. Or set `refill-delay` to the time between two drains in one zone: a new node then waits that long for a drain before it takes
replicas from staying nodes. It catches up that much later, and `status` is not balanced meanwhile.

| Rebuild of every node, in a model | Copies per replica |
| --- | --- |
| 12 nodes in three zones, zone by zone | 1.11 |
| The same, each refilled before the next drain | 2 |
| 120 nodes, four at a time, zone by zone; zones in turn | 1.18; 1.32 |
| The same, with 10 s between a join and the next drain | 1.42; 1.44 |
| 120 nodes, zones in turn, one every 10 s: without and with a `refill-delay` of 30 s | 1.61; 1.11 |
