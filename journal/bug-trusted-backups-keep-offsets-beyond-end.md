# A recovery on restored disks omits the reset of offsets

**Found by.** An independent tester (a model), in the area of the operator's tools.

**Symptom.** All three disks of a partition were lost, and two were restored from backups. After `recover apply`, a group kept an offset beyond the end, and skipped 50 new records.

**Cause.** The recovery took the two disks for rebooted ones. It trusted them, and only a new generation resets offsets.

**Fix.** Partial. Disks that [lack a known term](bug-trusted-backups-leave-stale-leader.md) now start a generation. The bug is open if the leader
has not changed since the backup, or if no running node remembers it. It also remains if every voter is restored, because they then resume without a command.

**Rejected by reasoning.** Never trusting a partition's disks would copy replicas and evict consumers after each ordinary power loss with a missing node.

**Left to try.** Compare the end of each trusted log with the groups' committed offsets.

**Cost.** That of the linked fix.

**Test.** `TestRecoveryRestartsAMajorityThatLacksAKnownTerm` fails without the fix, with offset 2 instead of 1.
`TestRecoveryRestartsAMajorityThatWasRestoredWithinOneTerm` is an expected failure.
