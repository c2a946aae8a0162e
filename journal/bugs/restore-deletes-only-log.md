# A restore deleted the only log of a partition that moved during the backup

**Found by** an independent tester (a model) of the operator's tools, as a lead: partitions restarted empty although no archive was missing.

**Symptom.** In the simulator, an archive held the log, but `recover apply` restarted the partition empty. Either a sole replica was copied in the joint
configuration of its move, or one of three voters was copied before all three moved. The tester's node logs do not show whether its archives held such a log.

**Cause.** A fork kept a replica that the newest view retires only if the copies had logs of half of its voters. Otherwise its node deleted it.

**Fix.** If the view retires the best log and that log may be incomplete, its replica becomes the group's only member. It cannot elect itself, so the group
waits for `recover apply`, whose plan names the possible loss.

**Rejected.** An automatic restart from that log could silently lose records from before the backup.

**Limit.** No archive has a log that moved from a node that was copied later to one that was copied earlier. That partition still restarts empty.
[restore-ignores-removed-node](restore-ignores-removed-node.md) covers the archive of a removed node.

**Cost.** Such a group needs `recover apply` even if members with older logs could have elected a leader. It restarts with one replica.

**Tests.** `TestForkKeepsASoleReplicaThatWasCopiedInAJointConfiguration` and `TestForkKeepsTheLogOfAMinorityOfFormerVoters`. Without the fix, the plan is `restart_empty`.
