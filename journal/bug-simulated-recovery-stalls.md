# A simulated cluster did not recover from a reboot (open)

**Found by** the simulator, in seed 36 of an intermediate commit of the change that adds round trips to election timeouts. Commit 659c649 has that change
on a later base. Seed 68 had [another stall](bug-refused-copy-blocks-original.md), which is fixed.

**Symptom.** The `shutdown` check failed. For 60 s after a reboot of all nodes but one, neither the controller nor a group with four of its five voters elected a leader.

**Cause.** Unknown. Whether the change causes it or only alters the schedule of that seed was not determined. The records of old copies, which
caused the other stall, are ruled out: every process had restarted, and they are only in memory.

**Test.** No test forces this state, so there is no expected failure. A seed repeats only with the same source code, and that commit was not kept.
The `shutdown` check, which found it, still runs in the fixed seeds.
