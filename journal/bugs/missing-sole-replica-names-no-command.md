# `status` named no command for a sole replica that a backup lacked

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A node was restored from a backup that preceded a topic of one replica. Its partitions stayed leaderless, and `status` gave no cause.

**Cause.** The check for a truncated sole replica read the voters from the replica's log, and this replica had none.

**Fix.** A node also reports a replica without a log that the metadata names as the only voter. `status` names `recover plan`, and `recover apply`
restarts the partition empty, as it did before.

**Cost.** None.

**Test.** `TestStatusNamesTheRecoveryOfASoleReplicaThatIsNewerThanTheBackup`. Without the fix, the only blocker is "groups without a leader".
