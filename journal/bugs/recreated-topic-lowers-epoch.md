# librdkafka stalled on a re-created topic

**Found by.** An independent tester (a model), in the area reports.

**Symptom.** 7 to 10 of 12 partitions received no record in 60 s.

**Cause.** The leader epoch is the Raft term, which started again. librdkafka ignores a lower epoch, even with a new topic ID.

**Fix.** In cluster version 3, the metadata keeps the highest term in which a deleted partition was sealed, and the first entry of a new
topic's groups has a higher one. OffsetForLeaderEpoch ends an earlier epoch at offset 0, so that an old position is not valid in the new
log. An offset in the Kafka server was rejected, because stored batches would have other epochs than Metadata. Terms above 2^21, which
include those after a disaster recovery, are not counted.

**Cost.** A new topic's epochs do not start at 2.

**Test.** `TestTermsOfARecreatedTopicExceedThoseOfItsPredecessor` fails without the fix, with term 2 after 14. The tester's reproduction
held in 3 of 3 runs.
