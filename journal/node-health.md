# One health state per node

## The problem

Liveness meant that the controller leader heard from a node. Leadership had two local rules, for slow commits and stalled disks, which
placement never saw. A test with 9 simulated nodes combined five lasting faults (one reachable peer of two kinds, three missing peers, sudden and gradual
delay of 2 s) with three targets (controller leader, voter, other node). All 15 cases failed: 11 never finished the repair, and 4 opened moves
again after it. The commit latency also included the catch-up throttle's wait, so a throttled leader declared itself slow at 1.0 s against 1 ms.

## Options

The rejected ones were argued, not built.

| Question | Option | Verdict |
| --- | --- | --- |
| Signal | Commit latency | It includes queueing, and a node without leaders has none, so leaders had to return to test it. |
| | Ping calls | More packets on an idle node. |
| | **Timestamps in heartbeats, and the WAL's sync time** | Measured on followers too, with no further packet. |
| Who decides | Each node, from gossiped observations | Every link change reaches every node, and their hysteresis diverges. |
| | Metadata rows | A commit per change, and a new format. |
| | **The controller leader; verdicts travel with its heartbeat** | Only fields that older releases ignore. A stalled disk and a delayed successor are still handled locally. |
| Blame | A majority of peers must accuse | A node that misses 3 of 8 peers leaves their partitions under-replicated forever. |
| | A cover of all faulty links | With one cut link it empties an arbitrary healthy node. |
| | **Cover only nodes with two faulty links; both ends of a single link stop leading** | A third voter reaches both, so nothing is copied. |
| Emptied nodes | Expire the state | The node is refilled and fails again. |
| | Probe random peers | They miss the three peers that it cannot reach. |
| | **Witnesses that the controller names** | They survive a restart of the node and a controller failover. |

`BenchmarkUpdateStates` evaluates 1,000 nodes with 16 peers each in 0.26 ms, and in 1.0 ms with two zones cut from each other. The machine was
overloaded, so these are upper bounds.

## Wrong guesses

| Guess | What happened | Fix |
| --- | --- | --- |
| A delayed node receives its verdict, only late. | A controller voter with a round trip of 4 s lost contact after 2.5 s, and changed its source before each answer. It led a partition for the whole test. | The contact timeout includes the round trip, and discovery waits for a linked source. |
| A transfer timeout that grows with the round trip lets any leader hand over. | In the simulator, a leader with 4 s of delay appended faster than its window drained: last index 93, match index 52. No transfer ever left its first phase. | A delayed leader steps down if the others are a quorum. |
| Moves to any failed node should be aborted. | A node that joined with 2 s of delay received no replica, although a re-added node must catch up. | Such a move is aborted only if it blocks another machine. |
| A failed leader always has a successor. | In 16 of 6,445 simulator seeds a move never finished. In 13, the only voter that the leader reached was the one that was leaving. In 3, a sole replica had moved onto the node, which nothing can repair. | A leaving voter may succeed a failed leader. |
| A leader that steps down loses the next election. | In 2 of 7,929 seeds the delay had ended before the state did. The controller leader won again each second, and each term restarted its recovery time. | It steps down only while its links are still delayed. |
| A leader may step down once a quorum of followers has caught up. | In 1 of 21,187 seeds one of two followers could never catch up over the delayed link: match index 98, last index 272. The delayed node led for the whole minute. | A follower only has to be able to vote. It catches up from the next leader. |
| An onset time only filters noise. | On real processes, links that failed for 2 s of every 3 s never reached it, and an idle partition went from term 2 to 28. | Nodes count reconnections, and report `flapping`. |
| A node that returns is healthy. | Sudden delay breaks the links first, so the node is down, and then would be a target until its verdict. Found by reasoning. | It returns as `unverified`. |

The new timing also exposed a race in an existing test: an exhausted follower announced its disk level only with the next heartbeat, and reached 99.58%
where 99.5% is allowed. It now announces a change at once.

## Not measured

The machine that lost 38% of its CPU time in the run on 120 machines was not reproduced. Whether its round trips would exceed the others' by 20 ms is unknown, as it was for the earlier rule.
