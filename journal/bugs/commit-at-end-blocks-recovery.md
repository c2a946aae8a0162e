# A consumer that committed a valid offset blocked a recovery

**Found by.** An independent tester (a model), of the fix of [recovered-tail-is-skipped-by-groups](recovered-tail-is-skipped-by-groups.md), which caused it.

**Symptom.** A consumer without membership kept committing the end of the kept log. All recovered partitions refused appends until it stopped.

**Cause.** The reset lowered that offset to the start of the uncommitted tail, and waited for it to stay there. The client got no error, so it committed it again.

**Fix.** Once the reset has committed to a group without members, it accepts later offsets up to the end.

**Cost.** Such a consumer keeps its position, as in [assigned-consumer-keeps-old-position](assigned-consumer-keeps-old-position.md).

**Failed attempts.** None.

**Test.** `TestRecoveryFinishesWhileAClientCommitsTheEndOfTheTail` fails without the fix, because the recovery waits for the reset.
