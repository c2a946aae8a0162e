# Consumers skipped the uncommitted records that a recovery kept

**Found by** an independent tester (a model) of disaster recovery.

**Symptom.** The only survivor was a deposed leader with 20 uncommitted records at offsets 100 to 119. A group had read the lost majority's records up to 150.
The recovery committed and acknowledged the 20, and lowered the group to 120. Neither the group nor `read --follow` received them.

**Cause.** The offset reset and OffsetForLeaderEpoch took the end of the kept log as the cut. Only its committed part is known to equal what consumers have read.

**Fix.** A recovery or a fork stores the first offset and the last leader epoch of such a tail in the group's row. That offset is
[the cut](../../docs/control-plane.md#disaster-recovery), unless the consumer's epoch proves that it has read the same log.

| Rejected by reasoning | Reason |
| --- | --- |
| Always cut at the stored commit index | It omits the last write, so groups would repeat that after every restore. Records that a majority has stored in their term count as committed too. |
| Cut at the start of the last epoch, which needs no new field | That can repeat the whole log. |
| Discard the tail | It may have acknowledged records. |

Two cases stay open: [cluster versions 1 and 2](unrecorded-tail-is-skipped.md), and [a validating consumer that runs through a restore](restore-reports-no-truncation.md).

**Cost.** 17 bytes of metadata per partition and recovery with a tail, from cluster version 3. A consumer with a later epoch, or a group that commits none,
repeats a tail that was in fact committed. After `recover apply` that is typically the last write of a restarted survivor. After a restore it is the last write
of the latest copy, if most copies lack it. A restore repeats nothing in a partition that was idle during the backup.

**Tests.** Without the fix, `TestRecoveryLowersOffsetsToTheStartOfAnUncommittedTail` and `TestForkLowersOffsetsToTheStartOfAnUncommittedTail` get offset 2 for 1, and
`TestEpochOfALostLeaderEndsBeforeTheUncommittedTail` gets an offset after the tail's start. `TestForkRepeatsNoRecordThatAMajorityHasStored` and
`TestRecoveryRepeatsNoRecordForAnOffsetWithTheEpochOfTheTail` bound the cost. `TestClientsNoticeTheRecordsThatADisasterRecoveryLoses` now commits an empty trim
after its 10 kept records. Otherwise its cut would be 9 whenever the killed survivor was the leader.
`TestRecoveryLowersOffsetsAndFencesMembersOfRestartedPartitions` now expects offset 0, not 1, because its survivor has the same disk as one with a replaced record.
