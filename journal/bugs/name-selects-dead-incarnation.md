# A removal by name ignored the incarnation that held the data

**Found by.** An independent tester (a model), in the area of the operator's tools.

**Symptom.** A machine had started once without its volume. `check-stop` and `node remove --wait` then succeeded while its earlier
incarnation ran with the only replica, and the runbook erased 20,001 records.

**Cause.** A name selected only its newest incarnation, but the operator acts on the machine.

**Fix.** `drain --wait` and `remove --wait` also wait until every earlier incarnation of the name is retired, live or not, and with
`--node-id` too. The stop check and a maintenance cover the earlier incarnations that run.

**Cost.** If an earlier incarnation holds a partition that has lost its majority, the removal of the name waits until that is recovered or
deleted.

**Test.** `TestRemovalByNameWaitsForAnEarlierIncarnation` and `TestStopCheckCoversAnEarlierIncarnationThatRuns` failed without the fix: the
drain succeeded, and the check had no blocker.
