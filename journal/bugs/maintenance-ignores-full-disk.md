# The stop check approved a stop that ended all appends

**Found by.** An independent tester (a model), in the area of the operator's tools.

**Symptom.** With one of three disks at 96%, the maintenance of a second node was granted.

**Cause.** The check counted the Raft quorum, but an append needs a quorum below `disk-limit`.

**Fix.** Each inspected node reports its disk level. A full voter does not count, unless the group refuses appends already: growing a disk
may need a stop.

**Cost.** Patching waits while a full disk leaves a partition no spare voter.

**Test.** `TestStopCheckRefusesAStopThatEndsAppends` failed without the fix: the check had no blocker.
