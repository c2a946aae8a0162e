# WAL salvage needed space for a second WAL

**Found by** an independent tester (a model), as a lead.

**Symptom.** With one flipped bit in the WAL and a volume that is 75% full, mostly of WAL, every start failed for lack of space.

**Cause.** `salvageWAL` copied all entries after the checkpoints into a new WAL, while `wal.damaged` stayed.

**Fix.** After that copy has failed, the node stores the checkpoints in `wal.salvaged`, and a plan with the terms of each salvaged log. The next
attempt reads one damaged file at a time, appends the entries that the plan lists, and deletes the file. An index and a term determine an entry, so
a start after a crash continues from the end of each new log. The finished directory becomes `wal`, in the format of every release.

**A second cause.** On a real ext4 volume the node then started, and filled the disk at once. The checkpoint of a replica that is not open yet copies
all its entries, 68 MB there, and that commit blocked the WAL. Any restart could do the same. Such a checkpoint now waits until its entries fit
into half of the free space, or into the reserve.

**Rejected.** Deleting the damaged WAL first loses the entries in a crash. Deleting only released files does not help if most of the WAL is unapplied.
A new WAL that refers to the damaged one would be unreadable for earlier releases.

**Cost.** One more start attempt, 2 s later. The move still needs space for the checkpoints and the largest WAL file. An earlier release that starts
during the move finds an empty WAL, as after its own handling of damage. Its replicas are empty and `recovering`, so they do not vote: in one run with c7eabd0, such a
node and an outdated one served no read, and all 8,000 records were there once the third returned.

**Tests.** `TestSalvageSucceedsAtThreeQuartersDiskUsage` was the expected failure. `TestSalvageMoveSurvivesACrashAtEveryOperation` and
`TestDamageDuringASalvageMoveMarksTheLogAsTruncated` cover interruptions. Without the second fix, the disk of
`TestCheckpointOfADormantReplicaWaitsForSpaceForItsEntries` fills up. A real node with 75 MB of WAL and 30 MB free on ext4 started, and
served every record of its undamaged partition after `recover apply`.
