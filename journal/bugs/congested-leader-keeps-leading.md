# A leader with a congested inbound link kept its partitions unavailable

**Found by** an independent tester (a model) of the core. With the peer links to one of three nodes limited to 1 Mbit/s, under 1.5 MB/s
of appends, its partitions acknowledged nothing for 25 to 59 s of 60. The controller called it `delayed` within 10 s.

**Cause.** Only the leader acted on that verdict, which waited behind the entries that the node receives as a follower. Its followers
had the verdict at once, but heard their leader well and kept it.

**Fix.** Followers suspect a leader that is `delayed` and 3 s away, if the voters that have not failed are a quorum. That is the
condition under which it would resign. Voting rules are unchanged, so safety does not depend on it. A cap on the round trips in
the leader's own timeout was not tried, because late responses keep arriving.

**Cost.** If those voters cannot elect a leader, as while one of them recovers, they repeat a pre-vote at each heartbeat of the delayed leader.

**Test.** `TestLeaderWithGrowingInboundDelayIsReplaced` fails on all 8 seeds without the fix. In the tester's reproduction the longest gap
was 59 s without the fix, and 5.3 s and 6.6 s with it. A third run ended with an error of the script. A congested outbound link, which the tester
also measured at 27 s, was not rerun.
