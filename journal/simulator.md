# The whole-node simulator

Each package had its own seeded tests, but nothing combined faults across packages. [docs/simulation.md](../docs/simulation.md)
lists the faults, the checks and how often each was reached. This entry has the decisions, the bugs and the mutations.

## Decisions

**Durability is read from the disks.** A check that trusts a node's "write acknowledged" event passes with the fsync removed.
Cloning a disk, cutting its power and replaying it at every acknowledgement is literal, but I estimated it above the whole
budget of a seed and did not build it. `vfstest` instead offers a view of the synced bytes without a copy, and
`storage.Inspector` replays only new frames, or everything when the files or the replay start change. A checkpoint counts
only after its records were read back from synced segment bytes. In the first profile this check took 27% of the CPU.
The rest was spread thinly; CBOR was the largest item, at 13%.

**One hook.** The checks see each Raft output before the host acts on it, and each message before it is delivered. The history
of commits, the votes and the sessions are derived from those, not from a node's own tables.

**Messages fail above the transport.** TCP neither duplicates nor reorders, and closes with its process, so the identity checks
would hardly ever run. The interceptor routes late messages by machine. 22.4 million stale messages reached a replica.

**Faults inside a task.** A simulated task is atomic, so no crash would fall between a write and its fsync. A trap fires at the
n-th matching disk operation, and the rest of the task then has no effect.

**Each seed enables a subset of the faults,** at one of three rates, so that some runs repeat few kinds many times.

## Bugs found

A seed repeats only with the same source. These seeds belong to development versions, so each bug has a test of its own.
None lost an acknowledged record. The first four stopped a group or a move permanently.

| Seed | Cause | Test |
| --- | --- | --- |
| 92 | A learner reported the end of its recovery before that was synced. It was promoted, restarted as `recovering`, and with one voter gone the joint configuration had no quorum. | `TestReplicaCountsAsRecoveringUntilTheClearedFlagIsDurable` |
| 75, 50400 | A backup from before the join had a token but no node ID. Only the controller leader would tell it the ID, and after a reboot that election needed its vote. | `TestDiskFromBeforeTheJoinRegainsItsNodeIDWithoutAController` |
| 10910, 141420 | A transfer kept the first leader's minimum index. The next leader knew a lower commit index, and needed that replica to raise it. | `TestCatchUpLowersItsTargetForALeaderWithALowerCommitIndex` |
| 110729 | A peer held a node's old address under its newest announcement, so every transfer dialed the wrong host. By reading, only a late handshake of the earlier process can write that. My first guess, equal generations after a clock step, was wrong. | `TestLateHandshakeDoesNotReplaceAnnouncedAddresses` |
| 20028, 30247 | One failed unlink left a retired replica's directory until the next restart. | `TestExpiredSegmentIsDeletedAfterALostUnlink` |
| none | A crash between a checkpoint and its unlink left expired segments in an idle partition. Found by reading, while examining the previous bug. | The same |
| 21029 | A kill during a join left a temporary marker that nothing deleted. | The test of `DeleteRetiredMarkers` |

| Run | Seeds | Failed |
| --- | --- | --- |
| After the first fix | 12,315 | 83 |
| With full disks | 22,367 | 79 |
| With false suspicion | 50,157 | 8 |
| After the last fix (566d751) | 124,290 | 0 |
| Other seeds, three commits later (912bd01) | 8,339 | 0 |

The large run used the first few thousand seeds from each of 1, 10001, ..., 310001. Seeds 1 to 1,500 gave the same sum of
trace hashes on two machines with different parallelism.

## Failures that were the simulator's

Most failed seeds were of these kinds. Each correction narrows a check or the faults, so each deserves a second opinion.

| Symptom | Cause | Correction |
| --- | --- | --- |
| Two leaders in a term | A backup brought back a replica that had been its group's only voter. It cannot tell that from a reboot, and elects itself. **This is a real limit:** never restore a backup from a time when a group had one voter, as the controller has just after `init`. | The minority rule covers the configurations in a backup. [small-configurations.md](small-configurations.md) later lifted this limit. |
| A controller group without a quorum | It shrank from 3 voters to 2 before it noticed that one of those was destroyed. No rule prevents a loss just after the joint entry either. | The minority is taken of the size to which a group may shrink. |
| Damage "never repaired" | The file was unlinked or rewritten without a sync, and the simulated disk has no background writeback. | Convergence looks at the visible bytes. |
| A missing segment | A full disk unlinks expired segments early, and a damaged last frame can undo a checkpoint. | On such disks only, offsets below the committed start may be unreadable. |
| Slow convergence | 1 KiB chunks on disks with up to 100 ms of latency. | Disk latency ends with the other faults. |
| A leaked connection | The simulated TCP had no keep-alive. | It has one, of 30 s. |
| A leftover catch-up cursor | A cursor outlives its process by design, and a replica has at most one. | Only segments count as obsolete. |
| A hang | The check read every segment again at every checkpoint. | It reads the new records, and one random replica in full per audit. |

### Review

A model that did not write these corrections reviewed them, and two other changes of tests.

| Change | Verdict |
| --- | --- |
| Two leaders in a term | The check was right, and the correction hid a limit of the system. Elections of such small groups now need a confirmation, and the simulator restores those backups again. |
| A controller group without a quorum | Accepted. One of two voters is no minority. |
| Damage "never repaired" | Accepted. The check would now miss a repair that is not synced, but `TestDamageThatAReadFindsIsRepairedDurably` cuts the power after one. |
| A missing segment | Accepted. It excuses only read errors below the committed start, never wrong bytes. |
| Slow convergence | Too wide: disks had no latency at all. They now keep up to 1 ms, as in the fastest scenario. |
| A leaked connection | Accepted. Real connections have Go's default keep-alive, so their bound is 150 s and not 30 s. |
| A leftover catch-up cursor | Too wide: it exempted every file but segments. Now only cursors are exempt. |
| A hang | Accepted. Every record is still read once at its checkpoint and once at the end. |
| Harness ports below 16384 (5a17c2e) | Accepted. It changes no check, timing or workload. |
| `TestHandoverCommitsAppendedProposalsAndRedirectsLaterOnes` | The old test assumed refusals from the start of a transfer, which changed on purpose. The new one ignored the result of its wait, so it could pass without any refusal during the transfer. It now requires that state. |

## Mutations

Each mutation was run on seeds 1 to 100, at 566d751 and again just before ef936a3. Another model wrote the second set from these
descriptions. The check and the first seed are those of the second run.

| Removed | Check that failed first | First seed | Seeds of 100 | At 566d751 |
| --- | --- | --- | --- | --- |
| Identity check: recipient's `ReplicaID` and `BootID` | `incarnation` | 1 | 34 | 34 |
| Session check of append responses | `incarnation` | 1 | 27 | 25 |
| fsync of a WAL frame | `durability` | 1 | 100 | 100 |
| A follower's wait for that fsync | `durability` | 1 | 99 | 97 |
| Old half of the joint quorum | `durability` | 2 | 83 | 82 |
| ReadIndex confirmation | `order` | 4 | 9 | 11 |
| `recovering` flag of an unproven disk | `recovery` | 4 | 35 | 28 |
| `recovering` flag in votes | `membership` | 1 | 89 | 1 |
| Cleanup of a former peer in the replica host | `metadata` | 1 | 89 | 81 |
| Cleanup of a retired node's presence | `metadata` | 1 | 75 | 65 |

At first no read check failed in 100 seeds without ReadIndex. Both ends of a link notice a partition at about the same time,
so a leader steps down before its successor commits. The false-suspicion fault, in which only the followers notice, closed that
gap. The two results for the flag in votes may not be comparable: in the second, voters still send the flag and the candidate
ignores it. [second-review.md](second-review.md#read-probes) has the mutations of read probes.

## A second large run

163,216 new seeds at 6c0dc44 had two failures, so a clean run of 124,290 had not been the end.

| Seed | Cause | State |
| --- | --- | --- |
| 2710146 | A node lost its view and fetched an older one from a retired peer. In that view a group was still being created, with this node as its only voter. The node created the deleted replica again, which elected itself beside the real leader. | Fixed: a process starts such a group only after the controller has confirmed a view. `TestOldViewDoesNotRecreateAMovedSoleVoter` |
| 2410935 | A backup from before the join has only a token. Its node 25 was retired, so the controller admitted the token as node 28, but a stale peer answered first with 25. The node exits as retired, and 28 stays a dead member. | It follows from the fix for seed 75, which lets any peer answer for a token. Fixed below. |

The first version of the regression test passed without the fix. The deleted replica's records were apparently still in the
WAL, so the test now removes them.

After that fix, 64,796 seeds (the first few thousand from each of 1, 100001, ..., 2000001) passed.

## Backups of small groups and unjoined nodes

Seed 2410935 needed a backup from before the join, which the periodic backups almost never were. Each machine now keeps one
such image, and one from a time when a group had one or two voters. Some rebuilds start from the unjoined image. View damage is no
longer limited to a minority, which had hidden that a single node could not recover from it.

For 2410935 I first wanted to ask all other controller voters before a peer answers for a token. They can all be stale too, so that
only makes the fault rarer. The ID is instead stored as provisional, and a node that finds it retired joins again.

| Removed | Check | First seed | Seeds of 1,000 |
| --- | --- | --- | --- |
| Confirmation of a small configuration | `order` | 66 | 23 |
| Only the controller group's survey | `order` | 88 | 12 |
| Recovery of the view from the controller replica | `convergence` | 15 | 21 |
| Provisional node IDs | `membership` | 33 | 3 |

The last mutation at first failed no seed, because the check needed the controller to have admitted the token again. It now
fails any exit under an ID that was retired before the join began.

One correction narrows the model. A token can now outlive its node, so a restored image can have the token of a member and the ID of
its retired predecessor. 7 of 2,500 seeds reported that node's correct exit. Such a machine now counts as having lost the member.

After that correction, 17,008 seeds passed on four successive versions: 3,000, 5,273 (8143c56), 6,607 (0d1f680) and 2,128 (16ab5d6).
A seed now takes about 0.8 s of a core, up from 0.44 s at 0d1f680. Consumer groups joined the workload in between.

## A provisional node ID brought back a removed voter

At d621d29, seed 6033251 was the only failure of 104,000. A group of three had replaced voter A, and voter B had missed that change.
A's machine was restored from before its join, learned its retired ID from a stale peer, and created the replica again. Voter C's
disk was restored too. B then had the votes of all three voters that it knew, and lacked committed entries.

A provisional node now hosts only its replica of the controller group. The change shifts that seed's schedule, so its passing proves
nothing, and `TestProvisionalNodeHostsOnlyTheControllerGroup` covers the rule. For the controller group, and for a backup that has
its final ID, the case remains the documented one of a restored majority of former voters.

At b7bcb65, seeds 6000000 to 6104189 passed.
