# A restart on a full btrfs volume never recovered

**Found by** an independent tester (a model).

**Symptom.** After the restart, lowering retention freed nothing, or the start itself waited for space forever.

**Cause.** Under copy-on-write, overwriting needs space. A catch-up first synced the replayed segment bytes, and only then discarded expired files. A
start rewrote the last WAL frame, which can exceed the reserve.

**Fix.** A catch-up discards first, and needs no sync of files that it makes obsolete. In an expired active segment it punches a hole up to the last
block. A start does not rewrite a frame that the marker or shutdown record covers, and deletes unused WAL files if it lacks space. With only the
changes to the catch-up, 2 of 4 runs still failed at the start.

**Cost.** On a file system without holes, an exhausted replica keeps its expired active segment until the catch-up has finished.

**Tests.** `TestExhaustedFollowerFreesItsExpiredActiveSegmentToCatchUp`, `TestStartDoesNotRewriteAnAcknowledgedFrame` and
`TestStartWithoutSpaceDeletesUnusedWALFiles` each fail without their part. The tester's reproduction held in 10 of 10 runs.
