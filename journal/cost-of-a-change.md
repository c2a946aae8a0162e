# The cost of a change in a large cluster

**Problem.** A drain moved 368 replicas/s at 10,000 partitions and 77 at 50,000, and four equal batches of topic creations took 4, 11, 17 and 23 s. The controller
leader of 489 nodes reached 351 links while clients waited for drains.

I expected the planner to be the cause. In a profile of a drain at 50,000 partitions it had 1.7 of 31 CPU seconds. The status polls of `node drain --wait` had about 8,
and the nodes' rescans of their replicas for each view 3.5.

| Change | Why |
| --- | --- |
| Polls are 40 µs per group apart, and read a short form of each replica | Waiting takes a constant part of the loops. |
| A view lists the groups that changed since a recent one | A node updates its assignments, and touches only those replicas. |
| The limits on open moves grow with the groups | A plan still reads every group, in about 100 ms at 50,000, but off the loop and once per 1,280 moves. |
| Creations share one model for 3 s | A creation costs its own size, and concurrent ones see each other. |
| An index of the moves of each node; loads in copy-on-write shards | Several scans and one copy per view or request are gone. |
| Above 32 nodes, polls follow the tree only, and lists of moves use reports | With 20 drains among 60 simulated nodes, the leader keeps under 30 links instead of 59. |

A planner that keeps its model between plans was not built. Every pass would need an undo log and a set of dirty groups, for a twentieth of the time.

Earlier views were first recognized by address. That missed most views on voters of the controller group, which derive them from their log and from their source in turn.
A sum of row hashes recognizes both, and still tells two histories with the same version apart.

## Measurements

Six nodes on three cores of a busy machine, on tmpfs, without appends. One run each, for at most 15 s. The CPU time is that of all nodes, without their idle use.

| Drain | 10,000 partitions | 50,000 |
| --- | --- | --- |
| 00061e2 | 391 moves/s, 4.8 ms each | 29 moves/s, 48 ms each |
| With the pacing of polls, the changed groups and the scaled limits | 794, 2.7 ms | 289, 7.4 ms |
| With all, and waits that follow the view | 725, 2.6 ms | 407, 4.2 ms |

Four batches of 500 topics of 10 partitions took 3.3, 4.3, 5.9 and 7.3 s before the sum of hashes, and 3.0, 3.3, 4.4 and 5.0 s with it.

## What remains

The aim was 1.5 times the cost at five times the partitions, and a move costs 1.6 times the CPU time. Each view still copies a node's list of assignments,
each second visits every replica, and the Kafka server scans the groups of a leaving node for each change of a leader.

With 3,000 appends/s from ten clients on the same three cores, the drain at 50,000 partitions moved only 38 replicas/s, and appends took 32 s at p99. Before
these changes, on a disk, it moved none. That run was not traced. The 8,333 leaders that move at once, and the Metadata requests that follow, are the first suspect.
