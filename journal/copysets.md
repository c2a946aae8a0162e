# Copysets or random placement

## Problem

Nodes that share many groups share frames and heartbeats, but a drain then has few sources, and one failure of three nodes
stops many groups. The planner preferred existing peers from the start, and nobody had measured the alternative.

## Options

| Option | Rule | Commit |
| --- | --- | --- |
| **Copysets** | Prefer nodes that share groups, and tolerate an eighth of the mean replica count to avoid a new peer. | current |
| Random | Any node with the lowest replica count. | 6108857, reverted |
| Consolidation | Copysets, and refill a node within that tolerance if this adds no peer. | b305bac, reverted |

All have 5 replicas in three zones.

## Computed from the placements

`go test ./internal/core/control/placement -run '^$' -bench Copysets -benchtime 1x`. Each cell has the value of a new cluster, then that
after 500 rebuilds, or 1,000 on 1,000 nodes. Random placement does not change with age.

| | 12/400: copysets | random | 120/400: copysets | random | 1,000/10,000: copysets | random |
| --- | --- | --- | --- | --- | --- | --- |
| Mean peers | 7, 10 | 11 | 5, 20 | 51 | 4, 32 | 180 |
| Most peers | 8, 11 | 11 | 9, 31 | 59 | 4, 68 | 198 |
| Groups per link from a leader | 21, 13 | 12 | 3.0, 1.4 | 1.0 | 10, 2.3 | 1.0 |
| Replicas that the busiest node of a drain copies | 54, 47 | 35 | 4.2, 3.5 | 1.5 | 12.5, 9.2 | 1.4 |
| Two nodes fail: chance that a group has both, % | 68, 98 | 100 | 4.9, 18 | 43 | 0.4, 3.2 | 18 |
| Groups that then have both | 89, 62 | 61 | 12, 3.2 | 1.3 | 50, 6.2 | 1.1 |
| Three fail: chance that a group loses its quorum, % | 28, 74 | 95 | 0.14, 0.82 | 1.4 | 0.0012, 0.019 | 0.060 |
| Groups that then lose it | 65, 25 | 19 | 10, 1.7 | 1.0 | 50, 3.1 | 1.0 |

The expected number of affected groups is equal. Copysets make the event rarer and larger.

## Measured on processes

New, secured clusters, one run each. 12 and 120 nodes shared one 8-core machine, and 1,000 shared 21. Frames include heartbeats.

| | 12: copysets | random | 120: copysets | random | 1,000: copysets | random |
| --- | --- | --- | --- | --- | --- | --- |
| Appends per second | 20,000 | 20,000 | 4,000 | 4,000 | 30,000 | none |
| Frames per append | 1.4 | 1.6 | 8.3 | 15.7 | 15.9 | |
| Idle CPU per node, % | 0.92 | 0.85 | 0.90 | 2.13 | 0.93 | |
| `node drain --wait` after the load, s | 1.8 | 1.6 | 0.4 | 0.8 | | |

With random placement, the 1,000 nodes never finished creating the topic. 90,000 links overloaded the shared machines, links
reached their silence timeout, and no controller leader lasted. Separate machines might cope, at an estimated 15% of a small core for heartbeats.
The 120 nodes held only a few megabytes each, so their drain times say nothing about copying.

## Consolidation

A refill stops within the tolerance, so each rebuild leaves a few replicas on the nodes that took them during the drain. I expected
that moving those back would keep the sets disjoint. It only slows their mixing:

| After 300 rebuilds | Mean peers, 120/400 | Moves | Mean peers, 150/1,500 | Moves |
| --- | --- | --- | --- | --- |
| Copysets | 20 | 9,486 | 28 | 28,916 |
| Consolidation | 18 | 10,000 | 17 | 35,934 |
| Only if the move raises the shared groups | 17 | 10,230 | 18 | 35,612 |
| Also between nodes that differ by one replica | 18 | 10,463 | 17 | 38,752 |

## Restoration

Consolidation failed because only the refilling node pulled, so each mistake stayed. In the commit "Return scattered replicas to their copysets", which the next one reverts, *every* node below its
share pulls the moved replicas that share more groups with it than with their own node. Computed from the placements, one run each, with the mean peers and the moves:

| Nodes, zones, partitions x replicas | New | Two rebuilds per node: without; with | The same with Zipf sizes and traffic | Ten times a tenth of the nodes |
| --- | --- | --- | --- | --- |
| 120, 3, 400 x 5 | 5 | 20, 7,638; 4, 8,279 | 23, 7,662; 8, 13,062 | 22, 3,826; 9, 7,159 |
| 60, 3, 600 x 5 | 5 | 23, 11,674; 5, 15,429 | 29, 11,666; 11, 21,412 | 25, 5,821; 10, 11,625 |
| 60, 1, 600 x 3 | 5 | 16, 6,873; 2, 11,617 | 17, 6,968; 5, 14,026 | 14, 3,434; 4, 7,184 |
| 30, 3, 400 x 3 | 3 | 11, 4,573; 4, 5,710 | 14, 4,548; 6, 6,506 | 11, 2,282; 6, 3,514 |

So the mesh can stay narrow, for 8 to 110% more copies. Cheaper rules lose most of the gain. After one rebuild per node with Zipf sizes on 120 nodes, pulling only to the newest node left 17 peers for 4,133
moves, and only moves that remove a link left 11 for 4,989. Pulling only replicas that are older than the receiver's was worse in both respects.

It is not kept, because copies delay appends more than links do, and four tests of the cost of a rebuild fail with it. It should pay for topics whose history is in remote storage, where a move copies little.

## Refills that collect one copyset

[On 300 one-core machines](wide-setup.md), 20 rebuilds and the return of a tenth raised the packets by 46%, and the nodes' own p99.9 of the steady state from 48 to 114 ms. So links do delay appends.

Restoration copied more for two reasons. Nodes pulled replicas while the drained node's successor was still missing. And a new node that had taken two or three replicas of a copyset found no move that
raised the shared groups, and fell back to the fullest donor. But a refill has to copy something, so it need not gain with each move. It now chooses a copyset with scattered replicas, and takes all of them.
Each move also evens the counts, so convergence needs no new measure.

`BenchmarkMesh`, one run each. A cell has the mean peers, and the copies over the replicas of the leaving and joining nodes. New clusters have 2 to 5 peers.

| 300 nodes, 3,000 x 3 | 60 rebuilds, each refilled first | 60 that overlap | Three times a tenth |
| --- | --- | --- | --- |
| Before | 10; 1.00 | 9; 0.82 | 20; 0.97 |
| Restoration | 2; 1.47 | 3; 1.09 | 6; 2.26 |
| A refill collects one copyset | 2; 1.00 | 4; 0.84 | 8; 1.08 |
| That, and any node below its share completes its own | 2; 1.01 | 2; 0.88 | 7; 1.09 |
| That of the third row, also from a donor with one replica more | 2; 1.00 | 3; 0.81 | 7; 1.07 |
| **That of the third row, only from donors within the tolerance of the fullest** | 2; 1.00 | 3; 0.80 | 9; 1.02 |

| Before; now | 60 rebuilds | 60 that overlap | Three times a tenth |
| --- | --- | --- | --- |
| 120 nodes, 400 x 5 | 19; 5 | 18; 10 | 19; 13 |
| 60 nodes in one zone, 600 x 3 | 16; 9 | 6; 5 | 14; 10 |
| 30 nodes, 3,000 x 3, 30 rebuilds | 15; 11 | 15; 15 | 15; 9 |

The third row failed the test that consecutive rebuilds copy each replica once, by 9%: its donors fell so far that they received from others. The fourth would move replicas in a cluster that nobody has changed.
The mesh still widens when two nodes of one copyset are away together, and when a node that has begun one copyset becomes the successor of another.

## Dense nodes

[With 5,000 replicas per node](dense-setup.md#the-second-run), twelve nodes formed four disjoint sets of three. One machine was starved, its leaders passed to the only two nodes that could take them, and those collapsed.
Such a node sent 1,300 to 2,000 frames/s beside 25,000 client requests, so it can afford more followers. From 512 groups on one link, a node now shares at most a third of its groups with any peer.

| Computed, with topics of 25 x 3 | Largest part of a node's leaders that one peer receives | Followers per batch |
| --- | --- | --- |
| 12 nodes, three zones: before; now | 0.50; 0.19 | 2.2; 8.0 |
| 30 nodes, three zones: before; now | 0.50; 0.20 | 5.3; 15.5 |
| 30 nodes, at most half of the groups per peer | 0.29 | 16.1 |
| 30 nodes, a third, and a soft limit of 8 peers | 0.21 | 14.2 |

The followers exceed the intended six, because keeping each small topic even outranks avoiding a peer. Dense nodes had 11 to 15 peers after some rebuilds in any case.

## Choice

Copysets stay. Their cost is a drain that takes 1.4 to 9 times as long at an equal copy rate per node. The refill that follows is limited by
its one receiver under any placement, and takes at least three times as long again. Consolidation and restoration copy more, so only refills restore copysets.

## The leader of a hot partition

Leader load disregarded each node's busiest partition. On 12 nodes, the leader of the partition with 12% of the traffic therefore kept 32
others, and carried 2.3 times the mean load. It now sheds them, which leaves 1.5 times the mean and takes 57 leader changes.

The first thresholds were too close: with 20% noise, nodes of 8 still changed leaders after 100 plans. Treating a partition with half of the
mean load as hot had the same effect, because its node hovered at the trigger. A new controller leader knows no loads and would have
restored equal counts, so a node whose load is unknown now receives no leadership.
