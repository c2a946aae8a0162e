# Without a controller, too few partitions count as refusing appends

**Found by.** An independent tester (a model) of the dashboard, without a script.

**Symptom.** With every disk over `disk-limit` and no controller, the page said that 21 of 41 partitions refuse appends.

**Cause.** `EstimateStatus` knew of a lack of space only for the partitions that the node leads.

**Fix.** It applies the leader's rule to the disk levels in the peers' heartbeats. It cannot know the disk of a node with which it shares
no group, so the summary of a partial count says "at least". `status` gains the same.

**Cost.** None.

**Test.** `TestStatusWithoutAControllerLeaderCountsTheFullPartitionsOfPeers` fails without the fix.
