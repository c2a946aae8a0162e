# A partition that was created during a backup stayed leaderless

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** `status --wait-healthy` timed out after the restore.

**Cause.** The newest view had the group as created, but all its voters were copied before that, so none had a configuration.

**Fix.** Each copy keeps its own stored view until the fork has a controller. The fork restarts a group empty if no copy has a replica and the views of all its members precede it.
Empty logs are no criterion, because a damaged WAL leaves them too.

**Cost.** None.

**Tests.** `TestForkStartsAPartitionThatWasCreatedAfterItsVotersWereCopied`. Without the fix, it times out. The tester's reproduction held in 3 of 3 runs.
