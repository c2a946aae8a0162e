# After an eviction or a recovery, a batch could overtake its predecessor

**Found by.** Code review (a model). It was reproduced on a partition's state machine, not with a real client.

**Symptom.** An evicted producer pipelines sequences 5 and 6, and both get the retriable refusal of a first batch. If the retry of 6 arrives
first, on another connection, it is appended, and 5 never can be. After a recovery, a known producer's 6 was appended at once.

**Cause.** Any repeated sequence counted as the producer's first, and a gap after a recovery needed no repetition.

**Fix.** One rule covers every permitted gap: the batch must be a repeat, and must continue no refused batch. Otherwise a repeat gets
OUT_OF_ORDER_SEQUENCE_NUMBER, like any batch behind a missing one. The refusals count only since the producer's last eviction, in its
epoch and the partition's generation. The rule needs command kind 6 of cluster version 3, so stored commands replay as before.

A batch that arrives twice before its predecessor arrives once is still appended. The partition receives the same commands from a producer
whose predecessor was acknowledged and forgotten, which must be served.

**Cost.** One retry per producer and partition that a recovery left with a gap. A refusal takes 16 bytes of the eviction list, not 8.

**Tests.** `TestRetryAfterAGapDoesNotOvertakeItsPredecessor`. `TestStoredCommandOfKind5KeepsItsOutcomeAfterAGap` shows both symptoms with
the former command.
`TestBatchThatArrivesTwiceBeforeItsPredecessorDoesNotOvertakeIt` is the expected failure of the remaining case.
