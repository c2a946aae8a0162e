# A power loss after a restore destroyed the cluster

**Found by** an independent tester (a model) who followed up leads.

**Symptom and cause.** After a power loss 8 s after a restore, all WALs and views were damaged. `tar` syncs nothing, `fork` synced only the identity,
and a start only the last WAL file.

**Fix.** `fork` and every start sync all of the node's files and directories, 16 at a time. A proven start does so too, because a copy of a stopped
node in its own place still matches the marker. `syncfs` was rejected: it also waits for other programs' writes.

**Cost.** One `fsync` per file at each start; not measured.

**Test.** `TestRestoredFilesSurviveAPowerLoss` covers a fork and both kinds of start. Without the syncs, the identity is empty after the power loss.
The tester's reproduction held in 3 of 3 runs.
