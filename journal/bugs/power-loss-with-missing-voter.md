# After a power loss, one missing machine blocks its groups (open)

**Found by** the developers; `reboot-rule.md` has it.

**Symptom.** A majority of a group loses power, and one voter does not return. The group has no leader until `recover trust-disk`, which `status` names.

**Cause.** A disk after a power loss cannot be told from a restored snapshot.

**Why it stays.** Snapshot A and B of five voters while C and D are cut off, and commit e on A, B and E. Cut the power, restore A and B, and start A to D.
Their disks equal those after a plain power loss before e. A rule that lets them elect a leader therefore loses e to two old disks, which the fault model permits.
With three voters, one old disk suffices. No code was tried.

**Test.** `TestMajorityResumesAfterAPowerLossWithoutOneVoter` is the expected failure.
