# Equal producer IDs and fingerprints

**Found by.** Recorded in producer-sequences.md.

**Symptom.** Not observed. Two producers with one ID could lose a batch. A second batch could overtake a lost first one after a fingerprint
collision, or with an ID from a stale view.

**Cause.** A partition compared only sequences, and accepted any first sequence of a producer that may have appended before.

**Fix.** In cluster version 3, digests tell the batches apart (kafkajs-idempotent-loses-records.md). Every nonzero first sequence of an
unknown producer must be sent twice, and is remembered by a 64-bit fingerprint. A new producer goes back to 0 instead. Producers with equal
IDs can still get sequence errors, and a batch with the same ID, sequences and digest remains a duplicate.

**Cost.** One retry per partition for a producer that continues after an eviction, a re-creation or a recovery.

**Test.** `TestSecondBatchOfAnUnknownProducerDoesNotOvertakeItsFirst` needs the new command, so it was not run without the fix.
`TestProducerThatPredatesTheLogStartsAtAnySequence` shows the older command's behavior.
