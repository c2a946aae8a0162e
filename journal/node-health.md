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

## Details: States

| State | Evidence | After | Effect |
| --- | --- | --- | --- |
| `healthy` | none | | |
| `slow` | The round trip of its fastest link is over 3 times the median of all nodes, and 20 ms above it. | 4 s | degraded |
| `disk-slow` | Its WAL syncs take over 3 times the median, and 100 ms more. | 4 s | degraded |
| `link-faulty` | Its link to one peer is down or delayed. Both ends get this state. Or its [responses do not reach clients](#details-clients). | 10 s | degraded |
| `flapping` | Most of its links have failed and returned three times, at most 15 s apart, without a restart. Or it has lost a leadership three times, at most a minute apart, each time within 3 s of the return of two links, as when its large packets are lost. | | degraded |
| `disk-faulty` | It cannot overwrite a [damaged file](../docs/troubleshooting.md#disks). | 4 s | degraded |
| `disk-stalled` | Its disk has completed no pending write for 2 s. | 3 s | failed |
| `disconnected` | Its links to two or more live peers are down. Or for 15 s its copies get only timeouts, from two or more peers, as when it receives no large packets. | 3 s | failed |
| `delayed` | Round trips to two or more live peers take 1 s or more. Or their heartbeats wait that long behind entries, although those peers have a link that is four times as fast. | 3 s | failed |
| `unverified` | It was down for 5 s and has returned. This ends with its first report of working links, usually within 1 s. | | counts as down |

A *failed* node also counts as down:

| Subject | Effect |
| --- | --- |
| New topics | It receives no replica. A partition that was being created on it is created again elsewhere. |
| Moves | It is no target and no source of copies. Open moves to it are aborted once the fault has lasted 10 s. A move to a `delayed` node continues unless it blocks the drain or repair of another machine, so a node that joins with a delay catches up. |
| Leaders | It hands them over. A `delayed` leader steps down without a transfer, even if its followers lag, so its appends in flight must be retried. From a round trip of 3 s, its followers elect another without waiting for that. |
| Repair | Its replicas are rebuilt elsewhere after `--dead-node-timeout`, or [sooner if at risk](../docs/control-plane.md#required-moves) and it is not `delayed`. `node drain` starts that at once. It stays a member. |
| Quorums | Its replicas still vote, so a partition that needs them keeps working and can move, if its voters reach each other. |
| Sole replicas | On a `disconnected` node, they move to a node that it has a link to. If none is eligible, the others are tried in turn: a move is aborted once its link has been down for 3 s, and that target is avoided for 5 minutes. |
| Metadata tree | Its watchers choose other sources, and it reports no peer as down. |
| `status` | Its replicas count as missing. The poll does not wait for a delayed node. |

A state ends 10 s after its last evidence, and those 10 s do not count toward `--dead-node-timeout`. For a node that is `slow` again within
5 minutes, the time doubles, up to 5 minutes. A third lost leadership is evidence of `flapping` for 15 s. Then the node gets its leaders back, and each
further loss within a minute doubles that time, up to 4 minutes.

The same backoff applies to a node that crashes three times while it leads. Each of its peers counts that for itself, and logs
`a peer has repeatedly crashed as a leader`. The node's state does not change, and planned restarts do not count.

## Details: Clients

A client is *stalled* if it has acknowledged no byte of a response for 3 s, although its TCP window is open. One that stops reading is not.
A node with three stalled clients, which are a quarter of its active ones, gives up its leaders. It gets them back once a client has received a response, but not
within 10 s, doubling to 5 minutes with each relapse. At most an eighth of the nodes are affected, and none if half of them have stalled clients.

## Details: Starvation

A node whose 200 ms timer was late by that much in 4 of its last 32 ticks logs `the process gets too little CPU time`. It then waits five times
as long for silent peers, and dials only about once in three ticks, so that TLS handshakes do not prolong the overload.

## Details: Where it is shown

| Interface | Field |
| --- | --- |
| `GET /v1/cluster`, `status --json` | the state in `problems` of the node, and the reason in `warnings` |
| Metrics of the controller leader | `churnlog_cluster_node_problem{node_name, node_id, problem}` |
| Log of the controller leader | `a node is unhealthy`, `a node is healthy again` |

## Details: How it is derived

1. Each heartbeat returns the timestamp of the last one received, which measures the round trip of every link without another packet.
   No measurement includes the time for which an append waits, so backpressure and the catch-up throttle make no node slow.
2. A node's report to the controller leader lists its working, unreachable and delayed peers, and describes its disk. A change is reported within 1 s.
3. The controller leader evaluates the reports once a second. It ignores links to nodes that are down. If the ends of a link disagree, the later report counts.
4. It visits the nodes by falling fraction of faulty links, and blames each that has two or more. A link to a blamed node no longer counts against its other
   end, so a node that reaches nobody accuses only itself.
5. It gives each node with faulty links four *witnesses*, preferably peers that the node fails to reach. They keep a link to it even if they share no
   partition, so a node that repair has emptied stays unhealthy until its network works.
6. The states travel down the [metadata tree](../docs/control-plane.md#distribution) when they change. A new controller leader continues from those that it has received.

Two observations act on leadership at once, also without a controller leader. A node with a stalled or faulty disk hands over its leaders, and
a leader avoids a successor whose link is delayed.
