# Leads in the Kafka and admin APIs

Code review and testers (all models) raised these without a reproduction. Those that were real have their own `bug-` file.

| Lead | Result |
| --- | --- |
| `checkConflict` accepts other records under a used sequence after 5 s | True, and no loss. The batch is appended at its own offset and is never acknowledged as a duplicate (`TestProducerThatNeverRepeatsAConflictingBatchContinues`). bugs/kafkajs-idempotent-loses-records.md has the reason and the duplicate that remains. |
| `takeOrphan` evicts a live member | Only one that waits for its first assignment, just after an election. It gets UNKNOWN_MEMBER_ID and joins again (`TestNewMemberReplacesNoMemberWithAnAssignmentAndTheReplacedOneCanRejoin`). That is the cost in bugs/coordinator-exit-adds-member.md. |
| The coordinator's ticket lasts 2 s at any distance | A commit succeeds at a round trip of 1 s, from which a link counts as faulty (`TestCommitSucceedsAtTheLongestRoundTripOfAHealthyLink`). Above 2 s it fails without effect, as documented. A longer ticket would outlast kafka-go's wait of 5 s. |
| 6cc7af7 changed `mayOmitRetry` without saying so | The change is intended. 6539003 has its test and its measurements, and wrongly attributes it to c71902e. Both branches have a test: `TestIdempotentBatchThatCrossesADismissalIsNotAppended` and `...IsAppendedWithDigests`. |
| CreateTopics checks settings before existence | True, from reading. Both refusals are correct. TOPIC_ALREADY_EXISTS would let a framework that asks for compaction continue without it. |
| MirrorMaker 2's settings sync exceeds the element limit | Not tried. The limit is documented, and that sync is refused for its settings anyway. |
| LEADER_NOT_AVAILABLE from an outdated view stops Kafka Streams | Not tried. |
| Default sarama duplicates records at planned changes | Not reproduced in one run each of `rebuild` and `restart`, of 150 s at 1,000 records/s. The tester saw it in 2 of 12 runs, so that does not refute it. |
| CORRUPT_MESSAGE or `acks=0` is overtaken; commits fail beside topic deletions; the forwarding handshake times out; `mayDelayMove` is quadratic; `init` has no audit record; the cluster ID needs no login; group lists have no budget | Fixed earlier. |
| `TestGroupLifecycleInEveryVersion` once got NOT_COORDINATOR at a load average above 100 | Not reproduced in 15 runs at about 150. That code is the documented answer after a stall of 2 s, and the test's raw member does not retry. This cause is not confirmed. |
