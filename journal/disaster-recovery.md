# Recovering from a lost majority

A group whose majority was gone had no way back, and `recover trust-disk` could only say so. Forcing a configuration on a survivor is easy.
The hard part is that the old majority may not be gone, and that the controller, which records every other decision, may be the group in question.
[The manual](../docs/control-plane.md#disaster-recovery) states the result. Only the chosen options were built. The others were rejected by reasoning.

## Separating the two logs of a group

| Option | Verdict |
| --- | --- |
| Raise the term by a large amount | The old majority learns it from one rejection and continues above it. |
| A new `ReplicaID` for the survivor | The WAL and the directory are keyed by it, so it needs an atomic rename of both. |
| A new `GroupID` | My first design. Committed consumer offsets are keyed by `GroupID`, and expire with it, so every consumer group would have lost its position. |
| **A generation in the upper half of the term** | Chosen. No message or WAL format changes, and leader hints and leader epochs stay ordered. |

Three mechanisms assumed that committed bytes are equal on all replicas. A forwarded read used the local replica's records under the remote leader's confirmation,
and retired nodes may forward. A catch-up cursor vouched for bytes from a source that might now be lost. OffsetForLeaderEpoch always returned the high watermark.
The first two now compare generations. The third searches the batch headers for an epoch of an earlier generation, so there is still no epoch table.

## Which survivors stay

| Option | Verdict |
| --- | --- |
| Only the best one | It deletes the only other copy while machines are failing. |
| All, with a unanimous election | The latest log can lack an entry that another survivor has applied: figure 8 of the Raft paper, without the majority that rules it out. |
| Freeze, survey and then commit | Exact, but an interrupted freeze blocks a majority that returns. |
| **The best two, each checking the surveyed log against its own commit position** | Chosen. A failed check freezes the replica, and so makes the next survey exact. With three voters, a frozen one would go unnoticed. |

The cost is that a second survivor which is far behind delays the first append until it has caught up.

## Lost nodes

| Option | Verdict |
| --- | --- |
| Mark them `removing` | A returning node would delete the only copy of the lost records. Before that it could carry out moves from a second controller. |
| Retire them at once | Groups with a quorum still list them. |
| Require controller contact before each election | It closes the window, but elections and restarts are promised to work without the controller. |
| **Keep the row, and refuse them like retired nodes** | Chosen. |

A retired node used to keep its replicas running during its removal grace, and again after each restart. That was harmless while no group listed it.
It now freezes them and stores the fact.

## Slow or lost

`recover apply` on a fork that had run for 65 ms gave up two running nodes, whose addresses it did not know yet. Only a silent majority needed a confirmation, and a fork's missing copies never did.

| Option | Verdict |
| --- | --- |
| Wait 3 s for links | The first fix, and kept. With 200 silent join addresses, two running copies need longer to meet. |
| Wait for the handshake timeout | Not built. Each plan would take 12 s beside a machine that is off, and a slower node would still be lost. |
| **Every lost node needs evidence that it has stopped, or `--lost-nodes-are-off`** | Chosen. One slow node can hold the only surviving copy of a record. A node without a known address offers no evidence. |
| **Ask every join address who listens there** | Chosen. A lost node that answers stops the recovery, even with that flag. The anonymous hello passes where a link is still refused. |

A node that was replaying its WAL, or waiting for disk space, refused connections like a stopped one. From the first second of such a start, it now accepts and closes them.
An open socket that accepts nothing would have made each call to it wait for its timeout.

## The controller

| Option | Verdict |
| --- | --- |
| Restart from the best controller replica | There may be none, and other nodes may have acted on a later view. |
| Also apply that replica's uncommitted entries | They can contradict a committed view that has already deleted a replica. |
| **Restart from the newest view** | Chosen. |
| Order rival recoveries by a ballot, so that the highest wins | A coordinator that stored its view and failed could return a week later and revert the cluster. |
| Run Paxos among the survivors | They have no agreed membership, which is the problem to be solved. |
| **Refuse diverged views, and stop lost nodes only for a completed recovery** | Chosen. Its worst case is two clusters that refuse each other. A lease makes that unlikely. |

A view that changes none of a node's replicas is stored up to 2 s late. So a group can keep its quorum and have a voter that no surviving view lists.
Copying configurations from the survey into the new view would need rows for unknown nodes, and an uncommitted configuration could still go either way.
An aborted move on every group gets the committed voters through the ordinary report, after the lost nodes are excluded.

## What the tests found

- The new controller waited 20 s for its election, because a sole voter without a proof first surveys all addresses, the dead ones too. The process that derived the view now skips that.
- The plan counted a frozen replica as a vote, and so never restarted its group.
- A second survivor that needed a catch-up never finished. I had made installations require the replica's generation, but until the first commit the leader's checkpoint is of the previous one.
  The 24 seeds of the test suite passed, and the first longer search failed on 7.

Each mutation ran against the named scenarios and seeds 1 to 200 of the random test.

| Mutation | Named tests that fail | Seeds of 200 |
| --- | --- | --- |
| A retired node does not freeze its replicas | 3 | 114 |
| A new history skips no IDs | 1 | 47 |
| Lost nodes pass the handshake until they are retired | 3 | 26 |
| No lease | 1 | 5 |
| Any member's refusal retires a node | 2 | 0 |
| An incomplete recovery retires nodes | 1 | 0 |
| Views never diverge | 1 | 0 |
| A retirement is not stored | 1 | 0 |
| Messages of other generations are accepted | 1 | 0 |
| A survivor enters a generation without the check | 1 | 0 |
| Groups restart before all survivors have stored the history | 1 | 0 |
| Groups do not report their voters | 1 | 0 |
| A forwarded read ignores the generation | 1 | 0 |

The random test is thus weak on races that need several coincidences. Those rest on one named scenario each.

Without the fencing of leader epochs, the end-to-end test's consumer skipped ten new records and reported nothing. The unmutated code passed seeds 1 to 10,000.

## Following the runbook

Eight secured processes shared 8 cores of an AMD EPYC, under 2,000 appends a second. Two were killed and four were paused until after the recovery,
when they exited by themselves. All six then joined with empty disks. There was one run per size.

| Partitions of 5 replicas | `recover plan` | `recover apply` | From the six starts until healthy |
| --- | --- | --- | --- |
| 400 | 1.1 s | 2.5 s | 2.1 s |
| 4,000 | 1.3 s | 3.6 s | 27 s |

Each survey waits a second for silent nodes until they are declared lost.

The full-disk procedure ran on volumes of 2 GiB that a producer had filled. Its test lowers `disk-limit` instead. `status` did not mention full disks, and now
names them. `topic describe` has no sizes, so the page uses a drain's dry run to find the large replicas.

## Details: What cannot be prevented

A lost node redials the other members of its groups at least once a second. At a start it dials them 300 ms before its first election, unless it is
a group's only voter. A lost controller leader also dials all members that it misses, and the `--join` addresses. So the window ends about a second after the
network allows such a connection.

## Details: Restarting a group

One committed controller operation marks the lost nodes and gives each group its next *generation*: one or two voters, and the last and the committed
position of the best log. All other replicas are retired.

A generation is the upper 32 bits of the Raft term, and a replica drops the messages of any other. A survivor enters the new one if the best log
includes all that it has committed. If it has that whole log, it appends the new configuration, which is the same entry on each survivor. An ordinary
election follows. The group serves once both voters have that log, which can take a catch-up.

A survivor that has committed more, because the old majority worked again after the survey, stays frozen. The group then elects no leader, and the next
step of `apply` restarts it from that survivor.

## Details: Restarting the controller

1. The coordinator takes a 10 s lease on every survivor, so that only one proceeds.
2. It derives a view from the newest one. That view starts a *history*: it skips the counters, marks the lost nodes, and makes the coordinator the only
   controller voter. Each possible coordinator has its own range of IDs. Groups that were being created count as created.
3. All survivors store the view. Only then does the operation above run, which also completes the history. Until then lost nodes are refused, but not told to stop.
4. Each group reports its actual voters, as the outcome of a move that is aborted from the start. They differ from the view if a move was among the lost
   changes. The controller adopts them, and removes any voter that it never knew. It deletes a topic that has a sealed partition.

Two views have diverged if they belong to different recoveries, or if one has a version of the earlier history that the recovery did not include.

## Details: Tests

    go test ./internal/core/control/recovery                                            # named scenarios and 24 random runs
    go test ./internal/core/control/recovery -run TestRandomDisaster -seed-count 3000   # a longer search
    go test ./test/e2e -run 'DisasterRecovery|RunbookRecovers'             # real processes and Kafka clients

A random run loses any number of 3 to 7 simulated nodes, once or twice, during moves and appends. They return, in contact or cut off, between recoveries that overlap
and whose coordinators lose power. The [model](../docs/testing.md#the-model) and the [simulator](../docs/testing.md) do not cover disaster recovery.
