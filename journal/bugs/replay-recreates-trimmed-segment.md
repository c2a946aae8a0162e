# Two restarts on a full disk made a single node refuse to start

**Found by** an independent tester (a model) of the core. On a disk without a free byte, a trim deleted the segment that the last
checkpoint listed as the active one. The node restarted and stopped again within 1 s. Every later start exited with 78, and
reported lost records.

**Cause.** The replay appends to that segment before it applies the trim again. It created the file, and the write failed. The check
of files at a start honored a tombstone only for a missing file, and not for an empty one.

**Fix.** With a tombstone, an empty file counts as deleted. Without one it is still a defect, so an inconsistent copy stays refused.

**Cost.** None.

**Test.** `TestEmptyFileWithATombstoneCountsAsDeleted` gets that refusal without the fix. The tester's reproduction showed the bug
before the fix, and held in the 4 runs that reached the empty file afterward.
