# After `recover apply`, an isolated majority acknowledged appends

**Found by** an independent tester (a model) who reproduced the known bugs. The manual had it.

**Symptom.** Two of three replicas were cut off and given up. They acknowledged appends, which were lost.

**Cause.** The recovery took silence for a stop.

**Fix.** `apply` is refused if lost nodes that form a majority of some group are not known to have stopped. A refused connection or another node at the address counts as
known. Otherwise the operator must confirm with `--lost-nodes-are-off`.

**Still open** after a wrong confirmation, behind a firewall that refuses connections, or if the lost nodes start again while cut off. They then receive the same
messages as without a recovery, where they must serve. A lease from the controller would end that, but would stop all appends during a controller outage.

**Cost.** A recovery after the loss of whole machines needs the flag.

**Tests.** `TestRecoveryRequiresAConfirmationWhileTheLostMajorityMayRun`; without the fix, `apply` succeeds.
`TestIsolatedMajorityAcknowledgesNothingAfterARecovery` is the expected failure of the open part.
The tester's reproduction held in 3 of 3 runs.
