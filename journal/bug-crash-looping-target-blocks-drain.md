# A target in a crash loop blocked a drain

**Found by.** An independent tester (a model), in the area of the core.

**Symptom.** A target that ran for 1 s of every 3 s had copied nothing after 120 s.

**Cause.** Each new link reset its downtime.

**Fix.** The [stall rule](bug-drain-waits-for-target-that-cannot-dial.md), which also applies once a target has gone down three times
without completing a move. The replicas that the node already has are not rebuilt elsewhere.

**Cost.** Three restarts of a target during one copy discard that copy.

**Test.** `TestTargetInACrashLoopBlocksNoDrain` fails without the stall rule. The count of restarts covers a process that lives long enough
to report a running copy, which no test shows yet.
