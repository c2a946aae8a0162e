# A copy below 1 MiB/s never catches up (open below 64 KiB/s)

**Found by** a developer (a model), and recorded in [stalls-and-throttling.md](../stalls-and-throttling.md).

**Cause.** A leader never throttles producers below 1 MiB/s, so a slower copy does not gain on them. It also never throttled them for a learner
whose copies succeeded, but whose window was too small to follow the log.

The throttle also came too late: it halved the rate once per miss, and the gap multiplied in each of the three rounds before a miss.

**Fix.** The rate of a catch-up is measured from its fourth second, in both of its phases, and producers that outrun it get half of that rate.
The limit has no floor of 1 MiB/s for a required move, or for a voter that `transfer-rate` limits.

**Still open.** A gap shrinks only while producers are slower than the copy, so each remaining case is a choice between the catch-up and the appends
of a group that has a quorum. The floor of 1 MiB/s stays:

- below 64 KiB/s, where one batch of 1 MiB would block the partition for longer than a default request timeout;
- for a voter whose own link or disk is the limit, which would fall behind again and so throttle the group for good;
- for a move that only improves the placement, which is not worth failed sends (`TestSlowMoveForBalanceLeavesProducersOneMebibytePerSecond`);
- for a failed node, which repair replaces.

A target below 64 KiB/s now counts as lagging after 30 s, and its move goes to another node if one is eligible (`TestDrainLeavesATargetThatIsTooSlowToThrottleFor`).

**Failed attempt.** With the floor removed and nothing else changed, a copy at 500 kB/s beside producers at 4 MB/s caught up in 59 s with a retention
of 2 s. Without retention it was still behind after 2 minutes, and so was a copy at 50 kB/s with retention.

**Cost.** A required move to a slow target can throttle its partition down to 32 KiB/s until it closes. So can a
low `transfer-rate`. Producers that keep offering more then see timeouts. The throttle also starts after 4 s instead of after three rounds.

**Tests.** `TestCopyBelowOneMebibytePerSecondCatchesUp` was the expected failure: the follower was still behind after 2 minutes.
`TestDistantLearnerThatFollowsTheLogTooSlowlyBecomesAVoter` covers the small window, and `TestVoterWithASlowLinkLeavesProducersOneMebibytePerSecond` the floor.
`TestCopyBelowTheLowestThrottledRateGainsOnProducers` is an expected failure. The simulator still exempts learners with its small windows.
