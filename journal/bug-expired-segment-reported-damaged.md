# An expired segment is reported as damaged (open)

- **Found by** an independent tester (a model): "segment is damaged ... file is missing", three times in one run with full disks and kills.
- **Likely cause:** on a full disk, `deferCheckpoint` unlinks expired files before a checkpoint records that. After a restart the earlier checkpoint still lists them.
- **Tried:** no fix yet.
- **Test:** `TestFileDeletedOnAFullDiskIsNotReportedAsDamaged`, an expected failure. It shows the false report by `TakeShortFiles`. The tester's log line comes from a read of the segment, which the test does not cover.
