# A target in a crash loop blocked a drain

**Found by.** An independent tester (a model), in the area of the core.

**Symptom.** A target that ran for 1 s of every 3 s had copied nothing after 120 s.

**Cause.** Each new link reset its downtime.

**Fix.** The [stall rule](drain-waits-for-target-that-cannot-dial.md), which also applies once a target has gone down three times
without completing a move. The replicas that the node already has are not rebuilt elsewhere.

**Cost.** Three restarts of a target during one copy discard that copy.

**Test.** `TestTargetInACrashLoopBlocksNoDrain` fails without the fix. With 1 s of uptime it passed without it, so the process runs for 100 ms.
That form failed with the stall rule too: the target was the controller's preferred leader, took the leadership at each start, and so reset
every timer. The controller group now prefers its present leader while moves are open and the preferred one is down.
