# Handovers of thousands of leaders

## Problem

Twelve eight-core machines held 20,000 partitions of three replicas, so each led 1,667. Some hosts withheld 30 to 60% of the CPU time. Single nodes made up to 17,000 leader
transfers in six minutes, and a handover ran beside 60 to 100% of the slowest appends. The first guess was that strains alternate. The logs have 13 changes of a strain, and 29 of a health state:

- A starved node with its full load became `slow` after 4 s, and gave all its leaders at once to random followers, of which one was starved too. Relieved, it was healthy 10 s later, and took them all back.
- Near saturation, the followers that received them became `slow` in turn, and the leaders of a copyset went round.
- The [handovers for stalls](stalled-leaders.md) did nothing, because they stop on a loop that is 75% busy. Their score cannot compare such loops either: it counts at most 40 ms of a pass, and so falls as passes grow.

A profile of a handover of 1,667 leaders has no large part, and about 0.1 ms per transfer on each node. Its cost is its round trips through a slow loop, so I left the protocol alone.

## Changes

| Rule | Value |
| --- | --- |
| Transfers that are not urgent take turns, on a node with traffic | 32 per step. Steps are 25 ms apart on an idle loop and 250 ms on a saturated one. An exit, a fault, a full disk, a pinned leader and the last step of a move do not wait |
| Each node announces its *delay*, the mean lateness of its probes over 1 s | One pause counts for at most 300 ms. From 10 ms, the node has a *backlog* |
| A node with a backlog hands over a tenth of its partitions every 200 ms, however busy it is | While its delay exceeds 2.5 times a follower's by 10 ms. It keeps a partition with over an eighth of its traffic and 256 KiB/s. The budget is its leader count plus 256, and then 8 a second |
| No leader moves to its preferred node | While that node's peak delay, which decays over 15 s, is a backlog and 1.5 times the leader's delay |
| A `slow` or `disk-slow` node that has had a backlog spares a follower | While that has a backlog of two thirds of its own or more |

A longer hold of strains was not built. It would have kept two recovered nodes idle for longer, while the third of their copyset was starved and led twice its share.

## Measurements

Three nodes on tmpfs with 5,000 partitions, 200 default producers and 5,000 appends/s, on a machine whose load average was 40 to 120. One node was stopped for two thirds of 26 s, 12 ms at a time.
The variants alternated. Each cell has the append's p50 / p99 / p99.9 in ms.

| Variant | Runs | The node's leaders |
| --- | --- | --- |
| Before | 15 / 460 / 626; 31 / 306 / 517; 22 / 654 / 922; 37 / 822 / 1,382 | All stay for 4 to 10 s, and then all leave |
| 32 handovers per review, and a delay over 2 s | 27 / 479 / 648; 48 / 666 / 864; 27 / 841 / 1,218; 72 / 639 / 813 | They leave within 10 s. No gain: the node stays overloaded for longer |
| **A tenth per review, and 1 s** | 23 / 321 / 640; 70 / 466 / 647 | A quarter leaves within 2 to 6 s |

The last row ran beside the last two runs of the others. A maintenance of one node took the worst second's p99 from about 40 to 195 ms with all transfers at once, and from about 35 to 77 ms with turns, in one run each. It then
took 8 s instead of 1. Two earlier pairs, which have only totals, had a p99.9 of 63 and 173 ms at once, and of 139 and 354 with turns. Their p50 differed as much as their load averages, by up to 2.4 times.

`BenchmarkStarvedNode` models five nodes with 1,000 leaders each, whose queue time follows their utilization. With 40 to 70% of a core for one node and a utilization of 70%, the longest delay averages 10 to 18 ms, where the
model's limit is 100. Leaders change 1.3 to 9.6 times a second, which the budget bounds. Equal nodes change none at any utilization. Separate machines have not run this.

## Producers that stayed on the starved node

In the first run, a starved node still received a quarter to a half of its requests 30 s after it had lost all its leaders. It [forwards](slow-clients.md#causes) the batches of a franz-go connection whose requests are 50 ms apart, to spare
them a second linger. With thousands of producers that is most connections, and nothing moves them until their metadata refresh. A node whose stalls would justify a handover now names the leader instead.

The local setup above with 300 partitions and 1,000 appends/s, alternating, at a load average of 180 to 270:

| | p99, ms | p99.9, ms | Forwarded batches | p99 of the last seconds of the fault, ms |
| --- | --- | --- | --- | --- |
| Forwarded | 69, 64 | 124, 96 | 5,248; 4,612 | 51 to 102 |
| **Refused with the leader** | 48, 47 | 75, 72 | 0 | 23 to 38 |

Each producer still visits the starved node once for each of its partitions, which takes 20 s at five records a second.
