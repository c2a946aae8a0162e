# A restored topic was active but sealed

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** After a fork of snapshots from just after a deletion, the topic refused everything while `status` said healthy.

**Cause.** The partitions had stored their seals, but no node had stored the deletion. The controller ignored the seal of an active topic.

**Fix.** The controller deletes the topic of a partition that reports a seal. Storing the view before sealing would not help if that node is lost.

**Cost.** The topic's unsealed partitions are deleted too.

**Tests.** `TestForkFinishesADeletionThatOnlyAPartitionHasStored`. Without the fix, the topic stays active. The tester's reproduction held in 3 of 3 runs.
