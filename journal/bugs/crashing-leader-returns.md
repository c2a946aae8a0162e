# A preferred leader that crashed whenever it led got its groups back each time

**Found by.** Code review (a model), beside [the leader whose large packets were lost](mtu-black-hole-leader-returns.md).

**Symptom.** In a simulated cluster, a node that crashed after leading for 2 s caused 40 failovers in two minutes. One that crashed at once caused 118.

**Cause.** A leader yields to a healthy preferred leader after 1 s. The only backoff was counted by the faulty node itself, which forgets it at a restart.

**Fix.** Each node counts the restarts of a peer that was leading one of its groups, or receiving one from it, and had not announced its exit.
From the third, it ranks that peer as `flapping` for the same backoff, which doubles from 15 s to 4 minutes. The controller cannot count,
because the faulty node may be its preferred leader. No format changes. A leader of an earlier release still yields at once.

**Cost.** A repaired node gets its leaders back up to 4 minutes later, also after an operator's transfer. Meanwhile the cluster counts as balanced,
and only the peers' logs name the node. One that still has the fault leads once after each backoff. If it crashes before its followers
hear of its election, only the previous leader counts, so the backoff starts later.

**Test.** `TestLeadershipStopsReturningToAPreferredLeaderThatCrashes` allows 12 crashes. It has 6 to 9 with the fix, and the numbers above without it.
`TestPlannedRestartsDoNotDelayThePreferredLeader` covers announced exits.
