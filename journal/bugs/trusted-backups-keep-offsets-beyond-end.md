# A recovery on restored disks omits the reset of offsets

**Found by.** An independent tester (a model), in the area of the operator's tools.

**Symptom.** All three disks of a partition were lost, and two were restored from backups. After `recover apply`, a group kept an offset beyond the end, and skipped 50 new records.

**Cause.** The recovery took the two disks for rebooted ones. It trusted them, and only a new generation resets offsets.

**Fix.** Disks that [lack a known term](trusted-backups-leave-stale-leader.md) start a generation. So do disks whose logs all end before an offset that a
consumer group has committed. Each replica of a shard adds its highest offset per partition to the survey. Asking the coordinators would not work: after a power loss they have no leader either.

**If every voter is restored**, they resumed without a command. A voter that wins a pre-vote among unproven disks now compares its term with that of the last leader that any node
knows. A majority has stored that term, so a lower one proves a restore. The group then waits, and `status` names `recover plan` (`TestVotersThatWereAllRestoredWaitForARecovery`).

**Still open**, without a test, if no election followed the backups, or no node that knows of it has kept running. Comparing committed offsets before each such election would
make every partition wait for all shards after an ordinary power loss. It is also open if the shard's surviving replicas are as old as the partition's.

**Rejected by reasoning.** Never trusting a partition's disks would copy replicas and evict consumers after each ordinary power loss with a missing node.

**Cost.** A client that commits an offset beyond the end makes `trust-disk` refuse that partition. `recover apply` then keeps its best log.

**Test.** `TestRecoveryRestartsAMajorityThatLacksAKnownTerm` fails without the first part, with offset 2 instead of 1.
`TestRecoveryRestartsAMajorityThatWasRestoredWithinOneTerm` fails without the second.
