# Balance within each topic

## Problem

With 3 nodes and four idle topics of 24 partitions, an added node led 16, 8, 0 and 0 of them. Only totals were balanced, and load is known only after
a topic has become busy.

## Choice

A move or leader change needs a surplus of two within the topic, or of one within the topic and two in total. Each such step lowers the variance within a topic, or
keeps it and lowers that of the totals, so planning converges. Exchanges for bytes and load keep to the same rule, or the next plan would undo them.
Consumer group shards are now one more topic, which removed their own counters.

The opposite order, totals first, would need exchanges of two groups for every correction. The cost of this order is that total leader counts can differ by 2
where no topic has a surplus to give, as with 13 to 15 on 7 nodes.

## What failed

- **Ranking targets by their count of the topic before their peers.** The mean number of peers among 120 nodes rose from 21 to 24 after 150 rebuilds. With the same
  tolerance as for totals, it is 20 after 100.
- **Greedy targets alone.** The last moves of a drain often had only full nodes left, and balancing then copied more replicas. Balancing now first changes the target of a
  move in the same plan, which is free. That was [not worth it for totals](placement.md#what-failed). With 20 topics on 12 nodes in three zones, it lowered the copies per replica
  from 1.185 to 1.162.

A plan for 1,000 nodes and 10,000 groups took 18 to 43 ms instead of 13 to 35, alternately on a busy machine. The controller still pauses for four times as long after each.
