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

## What remained

The aim was 1.5 times the cost at five times the partitions, and a move costs 1.6 times the CPU time. Each view still copies a node's list of assignments,
each second visits every replica, and the Kafka server scans the groups of a leaving node for each change of a leader.

With 3,000 appends/s from ten clients on the same three cores, the drain at 50,000 partitions moved only 38 replicas/s, and appends took 32 s at p99. Before
these changes, on a disk, it moved none. That run was not traced. The 8,333 leaders that move at once, and the Metadata requests that follow, are the first suspect.

## Tasks that held the loop

A profile with one label per task of the core loop showed what still grew with the replicas. All runs are on a machine with a load average of 50 to 300 on 32 cores, so CPU times
compare only within a table, and wall times not at all.

| Task, at 25,000 replicas | Before | Change |
| --- | --- | --- |
| The maintenance pass | 63 ms each second | Steps of 512 replicas. Idle ones take turns, 4,096 per second. |
| Opening the replicas of a creation; the leader transfers of a drain | All in one iteration | 128 every 16 ms. Two lists of pointers are compared, not copied values. |
| Applying a plan; a large delta | 8,333 rows in one task | Commands of 256 groups; deltas above 32 KiB are applied off the loop. |
| Status polls, load samples, metrics | One scan each | Steps of 512, and totals that each replica updates. |
| The search for a departing node's leaders, five times a second | 17 ms each second | A count per node. |
| A peer that becomes distant | 11 ms each second | Each leader notices at its next proposal. |
| Reports; the list of moves | Up to 40; 50 ms | 512 groups per report, and small changes take turns; built and encoded off the loop. |
| Looking up a group's row | 4.5% of all CPU time | A radix tree instead of a B-tree. |

| Six nodes without appends, CPU time of all | 10,000 partitions | 50,000 |
| --- | --- | --- |
| A move of a drain | 3.4 ms | 3.3 ms |
| One of 200 sequential creations of 10 partitions | 115 ms | 204 ms |

The largest part of that creation was the file of deltas, which each save rewrites. The view now replaces it once those writes total twice its size, so a save costs the square root of the view.
A file that only grows would make it constant, but needs a new format.

A drain at 50,000 partitions under 3,000 appends/s moved 503 replicas/s before these changes and 718 after the first four rows, on tmpfs. The 38 above had been measured on saturated cores.

## Many busy partitions

With 10,000 replicas at 40 MB/s, a node synced 970 files and made 6,000 writes per second, each of which opened its file.

| Option | Result |
| --- | --- |
| One `syncfs` for many checkpoints | Not built. It would write every dirty file at once, ahead of the commits. |
| Small tails inside the checkpoint record | Not built. It needs a new format, and helps only below a few kB per cycle. |
| **A WAL budget of 256 KiB per replica** | 330 syncs per second. A restart may replay four times as much. |
| **Small logs skip their flushes while memory lasts** | 1,230 writes per second. Resident memory rose from 340 to 900 MB. |
| Huge pages for the heap | 7% less time in the iterations of one of three nodes, in one run. Not adopted. |

On a quiet machine, p99 at 10,000 partitions was 99, 82 and 1,548 ms before both changes, and 80, 200 and 99 after. At 400 it was 28 to 63. The median stayed at 25 to 47 ms, against 5.
Every record is then its own Raft entry, and an entry takes about 20 µs of the core loop because its replica is in no cache. 40,000 per second nearly fill that loop, whatever the disk does.

## Many small topics

With 2,000 topics of 25 partitions, the controller of ten nodes spent its time in the leader passes. A leader change samples 64 groups that would improve their
topic, and with small topics few do, so each change visited all groups of a node. In clusters of up to 17 nodes, the search for an exchange over a third node did that once per candidate.

| Change | Effect, in `BenchmarkDenseRebuild` |
| --- | --- |
| A sample ends after 256 groups, if it has one | With 30 nodes, the plans of a drain take 1.7 s instead of 3.1. Those of a refill still take 6 s. |
| An exchange looks only at the groups of one topic, and all nodes take turns before the direct pass runs again | With 10 nodes, the plans of a drain take 6.3 s. |
| A target below its share of a topic comes before one at it | With 400 topics and 10 nodes, a drain of 3,001 replicas causes 202 further moves instead of 780. |

The pause after a plan that opens moves is at most 500 ms. With that limit after every plan, sequential creations on an overloaded machine waited behind the plans.

## Starting many replicas

Three nodes with 100,000 replicas each were healthy 16 s after a restart of all. Every replica campaigned at once, so a node now starts at most 5,000 elections per second.

## Plans, views and statuses at 50,000 partitions

The setup has 2,000 topics of 25 partitions and three replicas, three zones, tmpfs, two processors per node and 1,000 appends/s. Each figure is one run, at a load average of
40 to 115 on 32 cores, so differences below a third mean little.

| Six nodes, 26,251 replicas each | Before | With the first six changes below, and the list of replicas |
| --- | --- | --- |
| Drain: time; CPU time of all nodes | 37 s; 133 s | 31 s; 112 s |
| Refill until balanced | 79 s; 257 s | 48 s; 171 s |

The appends account for 1.4 CPU seconds per second of that. With the first eight changes, twelve nodes drained 13,125 replicas in 10 s and refilled them in 26 s. 100 sequential creations of 10 partitions
on six nodes took 10.2 s and 9.7 CPU seconds at 10,000 partitions, and 9.2 s and 9.8 at 50,000, without the idle use.

| Change | Evidence, or gain alone |
| --- | --- |
| A node change asks for [the status of one node](bugs/node-change-waits-for-status.md) | A whole status takes 1.3 CPU seconds. |
| A status or a list of moves reads the plan that is due anyway, and a creation's plan waits 100 µs per group | Their plans were 2.7 of 6.5 s of planning in 25 s of a refill, and a tenth of the CPU time of creations. |
| The index of a node's groups has only keys | Each change of a row had copied a path for every member: 3 s in that profile. |
| The model points to the rows, counts each topic's shares in a slice, and reads loads from a radix tree | In `BenchmarkDenseRebuild`, a drain's plans among 30 nodes take 0.9 s instead of 1.7. |
| A refill skips the donors that cannot win | Its plans there take 1.4 s instead of 4.8 to 6.7, and choose as many moves. |
| From 32 nodes or 1,000 groups, a node stores other nodes' moves after 5 s | Each view had cost every node two syncs. Not timed. |
| Views are compared with the last one instead of the last stored one | My mistake in the previous row: each reconciliation read 5 s of changes, in tasks of up to 300 ms. |
| A peer's groups are a list of IDs, and a new topic leaves the list of replicas in place | Write barriers in those copies were 3.8 s of the profile. |
| A new voter of the controller group decodes the view off the loop | It had stalled for 190 to 310 ms. Not measured again. |
| Scans wait 1 ms between steps, and inspections and the scrub's list take steps too | The loop had run four steps before it read a socket. |
| An index of the groups with one voter | By the code, one such topic made each node scan all its groups twice a second. |

| Not built | Why |
| --- | --- |
| A model that outlasts its plan | Building it is now a quarter of the planning of a rebuild. The passes are the rest, and their cost follows the moves. |
| Tolerating one more leader per topic | A drain among 30 nodes changes 5,983 preferred leaders for 1,667 on the node. With any tolerance it changed 4,675, and among 12 nodes 9,846 instead of 10,192. The rest passes leaders on between nodes that share no group. |
| A controller leader without partitions below 32 nodes | In a drain, its loops took 2.6 CPU seconds, and those of the other eleven nodes 1.6 to 3.8. Each election of the controller would move a node's share of all leaders. |

### One topic after another

Among 30 nodes, a topic of 25 partitions took ten views, because each leader's report was a command. The preferred leader also campaigned before the other replicas were open, and waited for its retry.

| 30 nodes | Simulated time; views | Real processes: time, CPU time of all, load average |
| --- | --- | --- |
| Before | 106 to 179 ms; 8 to 16 | |
| From 16 nodes, reports wait for the other new groups | 104 to 149 ms; 3 to 5 | |
| And a pre-vote waits for its replica | 53 to 135 ms; 2 to 4 | 187 ms, 0.58 s, 65; in a short run 116 ms, 0.45 s, 47 |

Removing the pacing of relayed calls or of watches, or the deferral of commits, left at least 81 ms. Before both changes, real processes took 218 ms and 0.59 s at a load average of 77. So the gain is within the noise of this machine, and the 280 s for 1,400 topics have hardly improved. The time does not grow with
the topics, and a third of the CPU time is socket calls. Requests of 200 topics create about 150 to 190 per second on six to twelve nodes.

### Many topics

Three nodes created topics of one partition and one replica, from four clients. The first 20,000 took 41 CPU seconds and the fourth 127, at a load average of 130 to 210, where two rounds exceeded
their 100 s. With about 90,000 topics a node had 500 MB, `status` took 3.7 s, and a Metadata response 0.4 s for 5.5 MB. An idle node used a quarter of a core.

### Many consumer groups

Three nodes refused the 385,394th group with ten offsets, after 82 s, and `status` named the full shard. One node had peaked at 1 GB. ListGroups then exceeded its limit of 32 MiB, by its error code, and failed.

## The three costs, measured again

Six nodes with two processors each shared four cores and tmpfs, with topics of 25 partitions and three replicas. The figures are the CPU time of all nodes without their idle use, in one run each. The second pair shared those cores with a soak test.

| Operation | 10,000 partitions | 50,000 | Ratio | Beside the soak test |
| --- | --- | --- | --- | --- |
| A move of a drain | 2.14 ms | 2.46 ms | 1.15 | 2.54 and 2.88 ms: 1.13 |
| One of 200 sequential creations of 10 partitions | 65 ms | 89 ms | 1.36 | 74 and 113 ms: 1.53 |

The growth of a creation is spread over garbage collection, storing the view and copying the list of assignments. None has more than a sixth of the time, so nothing was changed.

A consumer of all partitions has 1,667 or 8,333 on each connection. In `BenchmarkFetchAmongIdlePartitions` with those counts, three runs each, a Fetch with a session took 28 to 29 µs and 26 to 30 µs. Without a session it took
0.32 to 0.36 ms and 1.6 to 2.2 ms, five times as long, because the request lists every partition. On the real nodes, the cost of one such consumer at 50,000 partitions was below the variation of their background work.

## What still holds the loop

- A voter of the controller group applies a creation in one task, about 10 µs per partition.
- A lost or new link visits all replicas that the two nodes share, and a start opens all stored ones.
- Each second, a node checks its partitions of one replica in two tasks: about 3 µs each in that run.
- The controller leader evaluates a stop check in one task.
