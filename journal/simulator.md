# The whole-node simulator

Each package had its own seeded tests, but nothing combined faults across packages. [The manual](../docs/testing.md)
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

## Details: A run

Backups include images from before a join and from a group's time with one or two voters. If a rebooted controller group
[waits](../docs/guarantees.md#backups-from-a-smaller-group) only for destroyed machines after the faults, the operator runs `recover trust-disk`.

In about a ninth of the runs, the window is reduced and appends arrive faster than syncs. There, `health` and `campaign` tolerate a
[learner that never catches up](bugs/slow-learner-never-finishes.md) under load.

## Details: Checks

| Check | Requires |
| --- | --- |
| `durability` | At each commit and acknowledgement, and every 250 ms, the entry is in the synced bytes of a majority of each half of the committed configuration. A voter whose disk a fault took counts with what it had synced, until it recovers. A partition deletes only records that a trim covers, or that precede the committed removal of its retention limit. |
| `order` | All replicas apply the same entries and restore the same state. A term has one leader. Reads, also those of idle partitions, are not stale and return the producers' bytes. A refused append never commits, and a retry is stored once. The same holds for forwarded requests, also from retired nodes, and no append overtakes an earlier one of its connection. No change of topic settings undoes a later, acknowledged one. |
| `membership` | Each configuration is a step of the open move. Metadata retires no current member. Each leader was sent the votes of a quorum. Refusals are retryable. A node exits as retired only if it was retired after it began to join. |
| `incarnation` | A message for or from an earlier replica, process or session changes no progress, term or log. |
| `recovery` | A replica restarts with every vote and entry that it reported, or as `recovering`. |
| `lineage` | Exactly one of a data directory and its copy remains. No other node is refused. A drill and its original cluster learn no address of each other. |
| `metadata` | Views, checkpoints and peer tables are proportional to the current membership. An idle node has nothing of a retired node or replica, and no expired segment. |
| `acls` | In a third of the runs, ACLs change. No abandoned request undoes an acknowledged one, and a node that asks the controller has the committed rules. |
| `compaction` | In a third of the runs, records have keys and topics change their cleanup policy. A rewrite removes only superseded records and expired tombstones, within the lag settings, and changes no other. Each replica serves the segments of its own state, and no follower serves what a finished pass has removed. In the end nothing removable remains, and a replay gives the producers' table. |
| `remote` | In three tenths of the runs, topics get remote storage. Each committed upload has an intact object with the producers' batches, and no object with a retained offset is deleted. Lookups by time skip nothing. After the faults, all remote records are read, and the objects of deleted ones are deleted. |
| `consumers` | An acknowledged offset commit is durable, a refused one has no effect, and none takes effect twice or from an earlier generation. An abandoned one undoes no later commit. Offset fetches are not stale. A generation has one assignment, and none of its members is refused. |
| `transactions` | In two fifths of the runs, workers that are paused, killed and replaced run pipelines, and some of their requests arrive seconds late. A transaction commits everywhere or nowhere, and only on request. Each input is output once. `read_committed` returns exactly the committed records. Only a successor or a timeout fences a producer, and no transaction hangs. |
| `time` | No node's cluster time is wrong by more than the offsets plus 10 s. Retention by time finishes, and a wrong clock is detected, while it stays wrong. `durability` fails if a topic that keeps records for an hour loses one. |
| `convergence` | Within 60 s after the faults stop, the cluster is balanced and every append is acknowledged. It then sends no Raft message, and all damage is repaired, except in deleted batches that reads omit. |
| `health` | In a fifth of the runs, the cluster then grows to 7 nodes, and one node keeps only one or two peers, or gets 1 to 4 s of delay each way. While that lasts, a drain, a topic creation and repair finish, and no other node is [blamed](../docs/troubleshooting.md#unhealthy-nodes). The faulty node must be blamed and repaired only if it shares a partition over a faulty link, or was blamed before. |
| `shutdown` | In half of the runs with four or more nodes, all machines then shut down in order under load, and one stays down. Every group of four or more voters recovers. A second shutdown restores up to two old disks, and the cluster converges again. |
| `campaign` | In a quarter of the runs, three of at least 7 nodes are then rebuilt or replaced, each as soon as the previous one has joined. One drain may be canceled, and one node that has returned may be killed, powered off, destroyed, wiped, paused, isolated or stalled. Every rebuild finishes. At each configuration change and every 250 ms, each group has as many voters with a full copy as before. |

## Details: Results

At 2ecc6d4, 3,904 seeds from 30000000 passed, in 74 simulated hours. At f1363e6, [one of 2,092 failed](bugs/orphaned-directory-is-never-moved.md), and its bug is fixed.
A seed takes about 1.5 s of one core.

| Event | Count | Seeds |
| --- | --- | --- |
| `checked.acknowledgement` | 3,004,789 | 3,855 |
| `checked.committed_entry` | 4,706,090 | 3,904 |
| `checked.consumer_assignment` | 38,596 | 1,832 |
| `checked.durable_checkpoint` | 2,993,081 | 3,904 |
| `checked.election` | 220,878 | 3,904 |
| `checked.forwarded_append` | 502,031 | 3,706 |
| `checked.forwarded_read` | 304,851 | 3,691 |
| `checked.full_copies` | 522,723 | 934 |
| `checked.linearizable_offset_fetch` | 744,059 | 1,932 |
| `checked.linearizable_read` | 1,401,921 | 3,846 |
| `checked.linearizable_view` | 94,636 | 3,880 |
| `checked.offset_commit` | 182,294 | 1,875 |
| `checked.topic_settings_change` | 6,450 | 1,595 |
| `checked.trusted_restart` | 84,999 | 3,414 |
| `churn.add_new_name` | 2,439 | 1,375 |
| `churn.add_partitions` | 3,767 | 1,593 |
| `churn.alter_topic` | 7,858 | 1,632 |
| `churn.campaign_drain_canceled` | 597 | 597 |
| `churn.campaign_rebuild` | 2,802 | 934 |
| `churn.change_settings` | 7,689 | 1,680 |
| `churn.create_topic` | 3,170 | 1,374 |
| `churn.delete_topic` | 1,346 | 478 |
| `churn.drain` | 3,512 | 1,240 |
| `churn.quorum_beside_maintenance` | 68,650 | 731 |
| `churn.rebuild_from_unjoined_image` | 702 | 419 |
| `churn.rebuild_under_same_name` | 5,417 | 1,909 |
| `churn.remove` | 4,206 | 1,192 |
| `churn.replace_by_name` | 2,562 | 1,476 |
| `churn.request_maintenance` | 7,893 | 1,647 |
| `churn.toggle_retention` | 3,881 | 794 |
| `churn.trim_partition` | 8,967 | 1,506 |
| `churn.undrain` | 1,159 | 487 |
| `fault.address_change` | 5,226 | 1,435 |
| `fault.all_messages_delayed` | 5,141 | 1,425 |
| `fault.bit_flip_in_identity` | 1,150 | 608 |
| `fault.bit_flip_in_segment` | 572 | 344 |
| `fault.bit_flip_in_view` | 4,246 | 1,336 |
| `fault.bit_flip_in_wal` | 1,840 | 858 |
| `fault.clock_jump` | 3,529 | 1,043 |
| `fault.connection_reset` | 4,445 | 1,363 |
| `fault.copy_beside_its_original` | 971 | 569 |
| `fault.disk_stall` | 5,216 | 1,413 |
| `fault.failed_write_or_fsync` | 3,195 | 1,183 |
| `fault.false_suspicion` | 5,119 | 1,434 |
| `fault.full_disk` | 5,065 | 1,365 |
| `fault.isolation` | 5,310 | 1,440 |
| `fault.kill` | 4,910 | 1,414 |
| `fault.kill_at_disk_operation` | 3,574 | 1,242 |
| `fault.lasting_clock_skew` | 3,075 | 997 |
| `fault.lasting_delay` | 390 | 390 |
| `fault.lasting_partial_partition` | 408 | 408 |
| `fault.long_outage` | 4,183 | 1,391 |
| `fault.machine_destroyed` | 1,190 | 653 |
| `fault.message_delayed` | 5,556,626 | 3,269 |
| `fault.message_duplicated` | 1,542,007 | 2,508 |
| `fault.message_from_later_node` | 18,973 | 1,107 |
| `fault.message_lost` | 1,253,960 | 2,452 |
| `fault.message_to_later_process` | 414,652 | 3,266 |
| `fault.old_disk` | 1,667 | 794 |
| `fault.old_disk_at_reboot_of_all_nodes` | 1,658 | 1,234 |
| `fault.old_disk_from_before_the_join` | 1,908 | 876 |
| `fault.old_disk_with_shutdown_record` | 596 | 231 |
| `fault.old_disk_with_small_group` | 667 | 431 |
| `fault.one_way_partition` | 5,263 | 1,420 |
| `fault.orderly_restart` | 4,550 | 1,383 |
| `fault.partial_partition` | 5,168 | 1,456 |
| `fault.partition` | 4,946 | 1,427 |
| `fault.pause` | 5,159 | 1,415 |
| `fault.power_loss` | 4,751 | 1,405 |
| `fault.power_loss_at_disk_operation` | 3,140 | 1,182 |
| `fault.quorum_isolated_at_retention_removal` | 1,291 | 636 |
| `fault.restart_of_all_nodes` | 4,963 | 1,421 |
| `fault.restore_drill` | 1,995 | 1,391 |
| `fault.returning_node` | 576 | 576 |
| `fault.shutdown` | 4,320 | 1,335 |
| `fault.shutdown_of_all_nodes` | 3,350 | 1,675 |
| `fault.slow_routes` | 4,863 | 1,392 |
| `fault.topic_request_abandoned` | 5,828 | 1,605 |
| `fault.wipe` | 1,251 | 612 |
| `path.append_outcome_unknown` | 160,708 | 3,234 |
| `path.append_refused` | 5,343,789 | 3,807 |
| `path.append_without_time` | 2,533,498 | 3,481 |
| `path.campaign_disturbed_during_direct_move` | 1,491 | 429 |
| `path.checkpoint_installed` | 143,309 | 3,835 |
| `path.checkpoint_installed_over_log` | 29,707 | 2,838 |
| `path.controller_trusted_without_destroyed_node` | 13 | 13 |
| `path.copy_refused` | 837 | 506 |
| `path.creating_group_discarded` | 2,187 | 773 |
| `path.dead_node_repair_opened` | 5,425 | 1,114 |
| `path.drill_recovered` | 370 | 353 |
| `path.election_by_shutdown_records` | 12,297 | 1,840 |
| `path.election_in_joint_configuration` | 10,880 | 1,926 |
| `path.election_of_recovering_replica` | 33,596 | 3,035 |
| `path.forwarded_by_retired_node` | 2,081 | 506 |
| `path.forwarded_read_from_own_replica` | 77,121 | 2,913 |
| `path.idempotent_append_without_digest` | 2,623,760 | 3,822 |
| `path.log_truncated` | 2,020 | 1,014 |
| `path.move_aborted` | 9,016 | 2,201 |
| `path.move_completed` | 142,310 | 3,835 |
| `path.node_retired` | 12,521 | 2,887 |
| `path.offset_commit_fenced` | 39,053 | 1,752 |
| `path.offset_commit_outcome_unknown` | 4,734 | 787 |
| `path.provisional_node_id_discarded` | 14 | 14 |
| `path.read_of_damaged_segment` | 555 | 193 |
| `path.recovered_from_lost_state` | 19,668 | 2,098 |
| `path.retention_step` | 27,571 | 1,701 |
| `path.retry_deduplicated` | 128,202 | 2,811 |
| `path.start_in_obsolete_small_configuration` | 1,125 | 478 |
| `path.start_interrupted` | 4,109 | 1,245 |
| `path.superseded_original_refused` | 128 | 116 |
| `stale.acknowledgement_of_earlier_session` | 49,148 | 2,599 |
| `stale.acknowledgement_of_former_member` | 85,411 | 3,279 |
| `stale.from_earlier_process` | 78,141 | 2,769 |
| `stale.to_earlier_process` | 226,448 | 3,088 |
| `stale.to_earlier_replica` | 25,709 | 1,789 |
