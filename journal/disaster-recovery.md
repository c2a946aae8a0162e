# Recovering from a lost majority

A group whose majority was gone had no way back, and `recover trust-disk` could only say so. Forcing a configuration on a survivor is easy.
The hard part is that the old majority may not be gone, and that the controller, which records every other decision, may be the group in question.
[docs/disaster-recovery.md](../docs/disaster-recovery.md) states the result. Only the chosen options were built. The others were rejected by reasoning.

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
