# `/readyz/voters` succeeded for a voter that was behind

**Found by.** An independent tester (a model), in the area of the operator's tools.

**Symptom.** A follower with a stalled disk stayed ready, so a disruption budget allowed an eviction that stopped appends.

**Cause.** A follower counted as caught up for its whole session once it had reached the tail.

**Fix.** For the probe, the stop check and `healthy`, the leader notes its commit index when the query arrives, and counts the followers
that sync it within 1 s. A limit in bytes would miss a small lag that lasts. Moves and transfers keep their own rule.

**Cost.** A query takes up to 1 s longer while a follower lags. A cluster is not `healthy` while an exhausted disk receives no appends.

**Test.** `TestVotersOnAStalledDiskAreNotReady` and `TestVoterThatReceivesNoAppendsIsNotCaughtUp` failed without the fix.
