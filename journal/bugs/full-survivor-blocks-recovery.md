# A survivor with a full disk blocked a recovered partition

**Found by** an independent tester (a model) of recoveries.

**Symptom.** `recover apply` succeeded, but the partition served nothing, and no move could replace the full node.

**Cause.** The second-best log always became a voter, and a generation commits nothing until both voters have the log.

**Fix.** A node is no second voter if copying its lagging groups would exceed the disk limit. `apply` waits until each restarted group has committed.

**Cost.** Such a group has one replica until it is rebuilt.

**Tests.** `TestRecoveryDoesNotWaitForASurvivorWithAFullDisk`. Without the fix, it times out.
The tester's reproduction held in 3 of 3 runs.
