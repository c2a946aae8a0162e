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

## Details: Required moves

Groups that the fewest further failures would stop go first, and then the largest. A drain spreads its bytes over ten nodes, or over its
whole zone if each would otherwise get more than 2 GiB.

A move is aborted when its target is draining, removing, over 92.5% full or unreachable for 30 s (or the dead-node
timeout, if shorter), or has [failed](../docs/troubleshooting.md#unhealthy-nodes) for 10 s. It is also aborted when its reason ends: the node is undrained or returns, or the replica count
changes back.

A target is *stalled* if it has open moves and for 30 s receives no byte of their copies, syncs no backlog from a log and completes no move, or goes down three times. Its moves are aborted, `status` names it,
and it gets no move for 30 s. Catch-ups of its other replicas are no progress. The timeout grows by the time that 1 MiB takes at `transfer-rate`. A move does not count while its quorum needs a voter that is down, delayed or stalled.

## Details: Balance

Bytes, appends and leader load are balanced by exchanging a heavy group for a light one, until the node is within 10% of the mean or no exchange helps.

A partition is *hot* from the highest of 1 MiB/s, 8 times the mean partition and two thirds of the mean leader load. If its leader's node exceeds the mean
by 50%, the node gives up other leaderships, and takes them back once the rate has halved. Copies avoid that node. If it must receive 1 GiB or more, the
command that opens the moves also moves the hot leadership.

A node sends one frame per batch to each of its followers, so placement prefers nodes that already share groups: the
[same followers](few-followers.md) for all partitions of a leader up to 17 nodes, and [at most 16 peers](copysets.md) above that.

## Details: Measurements

A plan reads every group. On a busy, shared AMD EPYC machine, that of a balanced cluster, a drain or a join takes 0.6 to 2.2 ms with 120 nodes and 400 groups, 16 to 37 ms with
1,000 and 10,000, and 110 to 160 ms with 6 and 50,000. [The journal](cost-of-a-change.md) has the cost per move of real clusters.

```sh
go test -run '^$' -bench PlanChanges -benchtime 3x ./internal/core/control/placement
go test -run '^$' -bench 'Campaign|TimedRebuilds' -benchtime 1x ./internal/core/control/placement  # copies per replica
```
