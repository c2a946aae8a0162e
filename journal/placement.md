# Placement

## Problem

The planner must converge, stay idle across restarts and noisy load, move little, and keep peers few so that links
batch. A controller leader can change at any time, so the planner keeps no state.

## Pairs instead of quotas

Replica and leader counts are compared between two nodes, not against a quota. A quota would depend on zone sizes, on
each topic's replica count and on who is live. A pairwise rule needs none of that, and every subset of a balanced cluster
is balanced, so a restart moves nothing. The cost is local optima: a chain of moves that only helps as a whole is not found.

## Peers

120 nodes, 3 zones, 400 groups of 5, after 2,000 rebuilds (`BenchmarkRebuild`):

| Rule | Peers: mean, maximum | Replicas per node |
| --- | --- | --- |
| Lowest replica count only | 51, 60 | 16-17 |
| Shared groups break ties | 31, 42 | 16-17 |
| Also tolerate an eighth of the mean to avoid a new peer (chosen) | 20, 32 | 15-18 |

The mean is 19 after 100 rebuilds, so it levels off, above the soft limit of 16. Going lower would take moves that only
reduce peers, which a balanced cluster must not make.

The preference has a cost in small clusters. With 6 nodes and 3 replicas, a new topic forms nearly disjoint sets of nodes,
and the first drain took 19 moves for 16 replicas, because the drained node's peers could not receive them.

## Skewed load

One partition with 12% of the traffic overloads any node of a large cluster, so a node's heaviest group does not count
toward its threshold. An exchange shifts at most 75% of the difference between two nodes, so noise does not reverse it.
With Zipf load at 60 MB/s and 20% noise, 700 plans over 7 cluster shapes changed nothing. At 2 GB/s and 3 TB, where the
absolute thresholds do not apply, 1,400 load samples caused one change.

## What failed

- **Redirecting moves within a plan.** A second pass changed the targets of moves that were not yet proposed. Moves
  relative to the minimum were 1.019 instead of 1.023 on 8 nodes, and 1.047 instead of 1.046 on 12. It was removed.
- **Giving a leader to any voter that leads two fewer.** An eighth node needs 50 leaders, and this took 69 changes, since
  old nodes passed leaders among themselves. Postponing the last pass while moves are open did not help by itself.
  Restricting the first passes to transfers across the mean gives 57.
- **Searching a target for every group after a zone is added.** Each search ended at the same busy node: 110 ms at
  1,000 nodes. Stopping after 512 postponed moves gives 28 ms.

Adding a third zone to two still takes about 250 moves where 201 groups need one.
