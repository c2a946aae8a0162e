# A record expired right after a commit that an outage had delayed

**Found by** code review (a model), and on real processes by an independent tester (a model).

**Symptom.** A batch was only in the leader's log when all nodes crashed. After an outage longer than the retention time of 20 s, the leader
committed it, and the producer's retry was acknowledged. The record was deleted 0.4 s later.

**Cause.** The [detection of late commits](record-expires-at-its-commit.md) took every batch with a time before the start of the process for a replay.

**Fix.** The log decides, not the time. A replay ends at the stored commit index, or at that of the first append from a leader if that is higher.
Every later batch counts. So the leader and the followers that commit the batch all keep it, and a follower that only catches up extends nothing.

**Cost.** The stored commit index lags by one write. After a restart of a quorum, the last batch therefore counts as late unless a command follows it,
such as the roll of its segment after a quarter of the retention time. That segment is kept for the retention time from the restart.

**Tests.** `TestRecordIsRetainedFromItsCommitAfterAnOutage` and `TestRestartsDoNotExtendRetention`. Without the fix, the first keeps its record for 0.7 s of 20 s.
