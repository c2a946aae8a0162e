# A simulated cluster did not recover from a reboot

**Found by** the simulator, in seed 36 of an intermediate commit of the change that adds round trips to election timeouts.
Seed 68 had [another stall](refused-copy-blocks-original.md).

**Symptom.** The `shutdown` check failed. For 60 s after a reboot of all nodes but one, neither the controller nor a group with four of its five voters elected a leader.

**Reproduction.** That commit was not kept, and seed 36 passes at 659c649. It fails with this symptom on the parent of e57dfe8 plus the
changes of 659c649 under `internal`.

**Cause.** The five nodes were in zones of three, one and one. On that base such a cluster [had three controller voters](uneven-zones-stop-internal-groups.md),
and the absent node was one of them. Three rebooted voters need each other, so the controller waited, as designed. The other group had
its quorum of shutdown records, but only the controller could confirm its configuration. The timeouts had merely altered the schedule.

**Fix.** e57dfe8 had fixed it before the report, without a test of its own. Beside a controller group of at most three voters, a survey of all
nodes but one confirms a configuration of four or more. With that commit, the reproduction passes the `shutdown` check. It later fails
the `campaign` check with four controller voters, under the rule for uneven zones that 22328be withdrew.

**Cost.** None beyond that survey, which takes at least 2 s.

**Test.** `TestPartitionRecoversFromAnOrderlyRebootWithoutAnyOneNode` forces the state with four nodes in three zones, which still have three controller voters.
Without the survey, the partition gets no leader, whichever node is absent.
