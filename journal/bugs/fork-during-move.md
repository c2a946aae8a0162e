# A fork of copies from during a move stayed leaderless

**Found by** the developers; `fork.md` has it.

**Symptom.** A group waited for a voter that a later copy had deleted. By the code, an early copy could also delete the only log because a later view had retired it. In a simulated
run, former voters elected a leader in a term that a later copy had from the original, and the logs diverged.

**Cause.** The fork took the members from the newest view, whatever the copies held.

**Fix.** Copies keep their replicas until the fork has a controller. A group whose logs disagree with the view on its voters starts a new generation from the latest log,
even a retired one, if the copies have a log of at least half of that log's voters. Those include each record from before the backup. Otherwise it needs `recover apply`, because records may be lost.

This relies on the rule that a rebooted majority needs the controller to confirm its configuration. Before that rule, 4 of 150 seeds stayed leaderless.

**Cost.** Such a group continues with at most two replicas, and copies the others again.

**Tests.** `TestForkKeepsAReplicaThatMovedBetweenTheCopies`, and `TestForkOfCopiesTakenDuringMovesSurvivesPowerLosses` without its former `recover apply`. Both pass 150 seeds.
They were not run without the fix; `fork.md` records that the second then failed in 1 of 4 seeds.
