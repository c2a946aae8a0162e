# Two restores after `recover trust-disk` lost committed records

**Found by** an independent tester (a model) who reproduced the known bugs. `reboot-rule.md` had it as an excluded case.

**Symptom.** Five nodes shut down in order, and two were backed up. Those and a third resumed with `trust-disk`, and committed records. The two backups then started
with the two missing nodes, and elected a leader without the records.

**Cause.** Four shutdown records are a quorum. Only the absent node had the entry that revoked the two restored ones.

**Fix.** The bytes of the four disks equal those of a permitted run, but their inodes do not. A shutdown record holds the birth time of its own file, and a copy
of that file counts as no record. The next start deletes the file, so that a restore cannot overwrite it in place. The runbook's restore also omits it, for archives of earlier releases.

| Rejected | Reason |
| --- | --- |
| Remove the quorum of four records | Every orderly reboot with one dead machine would need an operator. |
| Use the change time | `chown -R`, as at the start of a container, would void every record. |

**Still open** for a restored volume snapshot, and on a file system without birth times. All that the four nodes can read then equals the run in which the fifth never
returned, where they must elect a leader. Deleting the file `shutdown` after such a restore avoids it. No confirmation can be required at that start for the same reason,
so `recover trust-disk` requires one: `--yes` acknowledges that earlier snapshots become unsafe.

**Cost.** A data directory that is copied to another volume during a shutdown starts as after a power loss.

**Tests.** `TestTwoRestoredArchivesAfterTrustDiskKeepCommittedRecords` fails without the fix, because the four nodes accept an append. The tester's reproduction held in 3 of 3 runs.
`TestTwoVolumeSnapshotsAfterTrustDiskKeepCommittedRecords` is the expected failure of the open part.
