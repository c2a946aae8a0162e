# Consumers skip an uncommitted tail before cluster version 3 (open)

**Found by** code review (a model) of [the fix for recovered tails](recovered-tail-is-skipped-by-groups.md).

**Symptom.** As in that bug: a group resumes at offset 2, and never receives the deposed leader's record at offset 1. It was shown only on simulated nodes.

**Cause.** The metadata of a cluster or a backup of version 1 or 2 has no field for a tail.

**Why it is not fixed.** Earlier releases can still run such a cluster. They would drop the field, so controller replicas would differ. Without it, the only safe cut
is the start of the last epoch, which can repeat the whole log.

**Test.** `TestRecoveryAtClusterVersion2LowersOffsetsToTheStartOfAnUncommittedTail` is the expected failure.
