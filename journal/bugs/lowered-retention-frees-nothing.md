# Lowering retention freed nothing on a full disk

**Found by** an independent tester (a model) of storage.

**Symptom and cause.** Sixteen partitions each had one segment. The start offset moved into it, but only further appends, which the full disk refused,
would have passed its end.

**Fix.** In cluster version 3, a full node punches a hole before the block of the start offset. `ReadFile` returns zeros for expired blocks that fail
their checksums, so neither a hole nor damage there blocks a copy. Earlier releases would take those zeros for damage.

**Cost.** It needs `upgrade finalize` and a file system with holes. `verify` does not compare the range of up to 8 MiB in which a hole ends, and
checks only its checksums.

**Test.** `TestRetentionWithinTheActiveSegmentFreesFullDisks` accepts no append without the fix. The tester's reproduction held in 3 of 3 runs. The
segments fell from 236 MiB to between 19 and 24 MiB.
