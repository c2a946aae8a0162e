# A copy below 1 MiB/s never catches up (open)

**Found by** a developer (a model), and recorded in [stalls-and-throttling.md](stalls-and-throttling.md).

**Cause.** A leader never throttles producers below 1 MiB/s, so a slower copy does not gain on them.

**Fix.** None was tried. Without the floor, one follower on a poor link could throttle a partition with a healthy quorum until its appends time out.

**Test.** `TestCopyBelowTheLowestThrottledRateCatchesUp` is an expected failure. It does not cover a learner with a small window.
