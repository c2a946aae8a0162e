# A rebooted founder image that knows no later node elects itself (open)

**Found by** an independent tester (a model) of the recorded limits; [small-configurations.md](../small-configurations.md) had it.

**Symptom.** A machine is restored from its time as the only node, has no `--join` address that leads to a later node, and no peer dials it within 2
s. It resumes the old cluster.

**Attempt.** [The fix](founder-image-elects-itself.md) uses the join list, the runtime directory and incoming dials. Here all three are empty. Its
disk, settings and messages then equal those of a single node after a reboot, which must start without an operator. So no rule can separate them. The
same holds if the cluster grew only onto addresses that members had left before the backup.

**Test.** `TestRebootedFounderImageWithoutJoinAddressesElectsNoController` is an expected failure.
