# A copy below 1 MiB/s never catches up (open)

**Found by** a developer (a model), and recorded in [stalls-and-throttling.md](stalls-and-throttling.md).

**Cause.** A leader never throttles producers below 1 MiB/s, so a slower copy does not gain on them. It also never throttled them for a learner
whose copies succeeded, but whose window was too small to follow the log.

**Fix.** Only of the second part: a learner that advances and gains nothing in 5 s halves the rate, down to the same floor.

**Failed attempt.** Without the floor, a copy at 500 kB/s beside producers at 4 MB/s caught up in 59 s with a retention of 2 s. Without retention
it was still behind after 2 minutes, and so was a copy at 50 kB/s with retention. One follower on a poor link could then also throttle a partition
with a healthy quorum without a bound, so the floor stays.

**Cost.** A move to a distant or slow target throttles its partition until the target has reached the tail.

**Test.** `TestDistantLearnerThatFollowsTheLogTooSlowlyBecomesAVoter` failed without the fix: the learner's lag grew. `TestCopyBelowTheLowestThrottledRateCatchesUp`
is an expected failure. The simulator still exempts learners with its small windows, whose rates are below the floor.
