# A recovery discarded a survivor's records in a new partition

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** The plan omitted the partition, and it restarted with 0 of 100 acknowledged records.

**Cause.** The survivor's stored view still had the group as creating, so placement replaced it with an empty one. Only the lost controller log knew better.

**Fix.** A new history ends the creation of every group. The plan treats them like all others if the controller restarts.

**Cost.** A plan can announce a possible loss for a partition that never had a record.

**Tests.** `TestRecoveryKeepsRecordsOfAGroupThatIsCreatingInTheStoredView`. Without the fix, the plan omits the group. The tester's reproduction held in 3 of 3 runs.
