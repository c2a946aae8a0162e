# A backup of the first node split the cluster

**Found by** an independent tester (a model) of the recorded limits; [small-configurations.md](../small-configurations.md) had it.

**Symptom.** An image from the time with one node started before the other four, elected itself after 20 s, and acknowledged appends.

**Cause.** The survey for newer metadata took 20 s of silence as an answer.

**Fix.** The survey has no timeout. `status` and the log name the silent peers, and `recover trust-disk` ends the wait. The runtime directory also
remembers the controller group's addresses, so a founder without `--join` that is restored in place waits for them. [One case
remains](founder-image-without-join.md).

**Failed attempts.** Waiting for every `--join` address blocked the reboot of a single node that had replaced the one it joined. A node therefore
stores the join addresses that it has seen a member leave, and does not wait for those. A copy that refused all probes blocked simulator seed 68, so
an anonymous handshake supplies its view version.

**Cost.** If most of a controller group of up to three voters reboots while a member or `--join` address is dead, the cluster needs an operator. The
simulated operator has to run that command too; without it, 4 of 800 seeds did not converge. The simulator no longer repairs faults for an isolated
old controller. The single-node test no longer expects a reboot beside an unexplained dead address;
`TestRebootedControllerGroupWaitsForASilentJoinAddressUntilItIsTrusted` has that case.

**Test.** `TestBackupsOfAllFormerVotersElectNoController` and `TestFounderThatIsRestoredInPlaceWaitsForTheLaterVoters`. With the timeout, the image
leads in both. The tester's reproduction held in 3 of 3 runs, with and without `--join`.
