# An expired segment was reported as damaged

- **Found by** an independent tester (a model): "segment is damaged ... file is missing", three times in one run with full disks and kills.
- **Cause:** on a full disk, `deferCheckpoint` unlinks expired files before a checkpoint records that. After a restart the earlier checkpoint still lists them.
- **Fix:** that deletion leaves the same tombstone as a catch-up's, which reads already honor. The check of files at a start now honors it too.
- **Cost:** one empty file until the next checkpoint. If even that does not fit before the deletion, a crash right after the deletion still causes the report.
- **Test:** without the fix, `TestFileDeletedOnAFullDiskIsNotReportedAsDamaged` gets the report for both seeds. It moved to a simulated cluster, because the store's model has no segments. The tester's run was not repeated.
