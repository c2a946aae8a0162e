# Two simulated clusters did not recover (open)

**Found by** the simulator, on intermediate commits of the change that adds round trips to election timeouts. Both are liveness failures. They were seeds 68 and 36; commit 659c649 has that change on a later base.

| Check | State after 60 s without faults |
| --- | --- |
| `convergence` | After a copy ran beside its original, a peer kept refusing the original's catch-up as a possible copy. The controller had a leader that stayed recovering. |
| `shutdown` | After a reboot of all nodes but one, neither the controller nor a group with four of its five voters elected a leader. |

**Cause.** Unknown. Whether the change causes them or only alters the schedules of those seeds was not determined.

**Fix.** None was tried. No test forces either state, because a seed repeats only with the same source code.
