# A new partition had no leader with two of three voters (open)

**Found by** an independent tester (a model) who reproduced the known bugs.

**Symptom.** After two failures just after a creation, up to 120 of 300 partitions stayed leaderless.

**Cause.** New replicas start as recovering. The leader reported the group before its followers had recovered, after which placement no longer replaced it.

**Tried.** The leader reports a new group only when all its voters are healthy, unless its row precedes the history. The test below passed with that, and the tester's
reproduction held in 3 of 3 runs. It is not included, because `TestThreeRebuildsAtOnceAmong120NodesKeepTheGuaranteedRate` then fails: a node's first refill ends after
279 MB instead of 1 GB or more. That failure has not been traced.

**Test.** `TestCreatedGroupElectsALeaderWithoutOneVoter` is the expected failure.
