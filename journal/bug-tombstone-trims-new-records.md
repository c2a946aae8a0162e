# A tombstone beyond the end of the log trimmed new records (partly open)

**Found by** an independent tester (a model), by reading. It was reproduced on a single log with a simulated disk, and not in a cluster.

**Symptom.** A log ends at offset 200, beside a [tombstone](bug-survivor-lists-discarded-segments.md) at 300. After any failed read it reported 300 as its
discarded offset, which a leader proposes as the start offset. That trims the next 100 records.

**Cause.** A replica on a full disk applies committed entries before they are durable locally, so a crash can end its log before its tombstone. A recovery
from that replica assigns those offsets again. An archive that is extracted over a directory, against the runbook, also leaves such a tombstone.

**Fix.** A tombstone of an earlier process is only an upper bound. The discarded offset is the end of the last block before it that is really missing.

**Cost.** The first failed read beside such a tombstone reads the affected segments, and one intact segment after them.

**Still open.** If the discard has unlinked the active segment, and the recovered partition appends to it before any read of it fails, one block has both
missing and new batches. It is trimmed as a whole, which loses less than 64 KiB of new records: 44 in the test.

| Rejected by reasoning | Reason |
| --- | --- |
| Trim inside that block | The block stays damaged on every replica, so no catch-up can copy the segment. |
| Ignore a tombstone while it is beyond the end | The log grows past it. |

A fix that was not tried is to find the missing blocks when the replica opens, and to trim them before the first append.

**Tests.** Without the fix, `TestTombstoneBeyondTheEndDiscardsNoLaterSegment` finds 300 instead of 200, and `TestTombstoneDiscardsNoIntactBatchAfterATransientError`
finds intact batches out of range. `TestTombstoneBeyondTheEndDiscardsNoLaterBatchOfTheActiveSegment` is the expected failure.
