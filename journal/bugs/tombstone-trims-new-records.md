# A tombstone beyond the end of the log trimmed new records

**Found by** an independent tester (a model), by reading. It was reproduced in simulated clusters, and not with real processes.

**Symptom.** A log ends at offset 200, beside a [tombstone](survivor-lists-discarded-segments.md) at 300. After any failed read it reported 300 as its
discarded offset, which a leader proposes as the start offset. That trims the next 100 records.

**Cause.** A replica on a full disk applies committed entries before they are durable locally, so a crash can end its log before its tombstone. A recovery
from that replica assigns those offsets again. An archive that is extracted over a directory, against the runbook, also leaves such a tombstone.

**Fix.** A start finds the last block before the tombstone that is really missing, and lowers the tombstone to its end. A leader refuses appends, with an
error that clients retry, until it has trimmed that block. If another survivor has led first and has appended to the block, it is repaired from that one instead.

**Cost.** A start lists each partition's directory once more. Beside a tombstone it reads backward until a block is missing.

| Failed or rejected | Reason |
| --- | --- |
| Find the missing blocks at the first failed read | New batches may have extended the last one: 44 records were lost in a test. |
| Only trim before the first append | With two survivors, the other one may append first. |
| Trim inside that block | The block stays damaged on every replica, so no catch-up can copy the segment. |
| Ignore a tombstone while it is beyond the end | The log grows past it. |

**Tests.** Without the fix, `TestSurvivorTrimsItsDiscardedActiveSegmentBeforeTheFirstAppend` and
`TestSurvivorTrimsNoRecordThatAnotherSurvivorAppendedToItsDiscardedBlock` lose an acknowledged record. They replace an expected failure on a single log, which
had no leader to refuse its appends. `TestTombstoneBeyondTheEndDiscardsNoLaterSegment` found 300 instead of 200.
`TestTombstoneBeyondTheEndDiscardsNoLaterBatchThatIsDamaged` and `TestTombstoneDiscardsNoIntactBatchAfterATransientError` cover other failed reads.
