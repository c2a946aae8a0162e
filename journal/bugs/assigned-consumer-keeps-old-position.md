# A consumer without membership keeps its position through a recovery (open)

**Found by** code review (a model) of [the reset of offsets](restore-keeps-offsets-beyond-end.md).

**Symptom.** A consumer uses `assign()`, sends no leader epoch, and has position 100 in memory. A recovery cuts its partition at 50. If it does not
fetch before the log has 100 records again, it skips the new records 50 to 99. Its next commit also undoes the reset of its group.

An independent tester (a model) of the clients showed it with sarama's `ConsumePartition` too, which the runbook had called safe. sarama sends
the leader epoch of its latest metadata, not that of its position, and never OffsetForLeaderEpoch. The runbook now names it.

**Cause.** The reset makes a member forget its position by evicting it. This consumer has no membership.

**Why the server cannot fix it.** Once the log has grown, the consumer's Fetch and OffsetCommit are byte for byte those of one that has read the new
records, which must succeed. Neither request has a session, and the position outlasts the connection.

| Rejected by reasoning | Reason |
| --- | --- |
| Refuse commits beyond the end of a recovered partition | It ends when the log passes the position, and the skip happens in the Fetch. |
| Continue after a gap in the offsets | The survivors do not know the last offset that the lost nodes have served. Offsets are also dense, and lags depend on that. |

**Test.** `TestForkRefusesAnOldPositionOfAConsumerWithoutMembership` is the expected failure.
