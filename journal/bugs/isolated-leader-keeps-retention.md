# A removed retention limit deleted later records

**Found by** an independent tester (a model) of client histories, and those of storage and consumer groups.

**Symptom.** After `topic alter` had removed a limit, a leader that was cut off from the controller, or had restarted with an older view, deleted
newly acknowledged records.

**Cause.** The leader took the limit from its local view, however old.

**Fix.** It computes the start offset, synchronizes its view with the controller, and proposes that same offset only if the settings and its term are
unchanged. Planning after the confirmation would include records appended after a change. The other deletions that follow a view (seals, replicas,
offsets of deleted partitions, markers) rely on retired IDs and deletion marks, which never revert. Producers and consumer groups expire by constants,
and nodes by a controller command.

**Cost.** Retention pauses without a controller leader, so disks can fill; `status` warns. A node that deletes makes about one controller read per
second. `TestRetentionWorksWithoutController` asserted the unsafe behavior, and became `TestRetentionPausesWithoutControllerAndStatusSaysSo`.

**Test.** `TestRemovedRetentionLimitDeletesNoLaterRecord`. With a failed confirmation ignored, 0 and 3 of 8 records remain. Four reproductions and two
variants each held in 3 of 3 runs.

**Fault tests.** The simulator and the fault harness share `internal/testing/deletion`, which knows the permitted deletions. On 2456da6 with these checks and
without the call of `SyncMetadata`, the simulator did not find the loss in 541 seeds, because random faults rarely hide a removal for long enough. It now also cuts off a
quorum at the commit of a removal, and found the loss in 1 of 200 seeds. One run of
`churnlog-faults --seed 1 --duration 150s --nodes 5 --replicas 3 --partitions 3 --faults partition,partial-partition,kill,kill-all --changing-topics 24` reported it after 90 s.
