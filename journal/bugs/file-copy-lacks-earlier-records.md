# An inconsistent file copy started as healthy

**Found by** an independent tester (a model) who reproduced known limits. `docs/runbooks/backup.md` warned of such copies.

**Symptom and cause.** A copy of a running node had segments from before a checkpoint and the WAL from after it. It started as healthy, with 1,000
unreadable records. Nothing compared checkpoints with files, and `status` ignored damage.

**Fix.** A start compares the size of every listed segment, and reports short ones for repair. Unrepaired damage keeps the cluster from being
`healthy`. A node that shares no group refuses to start if a newest segment is short, until the operator creates `accept-data-loss`. The first version
refused only unproven disks, and failed the reproduction: an idle node's copied WAL still matches its marker.

The missing records are in no file of the copy, so nothing can bring them back.

**Cost.** A start opens each segment. A single node whose newest segment was deleted needs the consent too. Damage that no replica can repair blocks
`--wait-healthy` until a trim or retention passes it.

**Tests.** Without the comparison, `TestCopyThatLacksCheckpointedBytesNeedsConsent` opens the store, and
`TestShortSegmentIsFoundAtStartAndKeepsTheClusterUnhealthyUntilItsRepair` finds a healthy cluster. The tester's reproduction held in 3 of 3 runs.
