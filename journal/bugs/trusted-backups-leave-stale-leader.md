# After a recovery on restored disks, no node named the leader

**Found by.** An independent tester (a model), in the area of the operator's tools.

**Symptom.** All three disks of a partition were lost, and two were restored from backups. After `recover apply`, `status` was healthy, but appends through other nodes timed out.

**Cause.** The recovery trusted the two disks, so the group resumed at the term of the backup. The other nodes knew a leader of a higher term, and ignored the new one.

**Fix.** Disks are not trusted if none of their logs has reached the term of the last known leader. `recover apply` then starts a new generation, and `recover trust-disk` names that command.

**Cost.** A group whose missing voter was elected just before the failure, and replicated nothing, also needs `recover apply`.

**Failed attempts.** None.

**Test.** Without the fix, `TestRecoveryRestartsAMajorityThatLacksAKnownTerm` fails with an offset beyond the end, and in `TestMajorityThatLacksAKnownTermIsNotTrusted` the restored voters elect a leader.
