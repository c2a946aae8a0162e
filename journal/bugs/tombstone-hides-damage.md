# A tombstone hid damage in the rest of its segment

**Found by** code review (a model), during the fix of a [kept range](recovered-follower-keeps-discarded-range.md). It was reproduced on a simulated disk.

**Symptom.** A follower had discarded the first part of a segment. Until it had caught up, it reported no damage in the rest of it. A timestamp lookup
ignored the tombstone, and returned a discarded record.

**Cause.** Every failed read of a segment that starts before the tombstone counted as a deletion.

**Fix.** A tombstone explains only a read that needs a batch before its offset. A failed read of a range across it verifies the later blocks
separately, and a lookup starts at it.

**Cost.** That second read. The scrub still leaves a file at its first discarded range, so it finds such damage in its next pass after the catch-up.

**Tests.** Without the fix, `TestTombstoneHidesNoDamageAfterItsOffset` gets no corruption error, and
`TestTimestampSearchFindsTheFirstRecordAfterATombstone` gets offset 0 instead of 183.
