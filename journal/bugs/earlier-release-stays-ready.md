# An image of an earlier release kept running after finalize

**Found by** an independent tester (a model).

**Symptom.** A restored machine with cb59ee5 and its data logged `peer is incompatible`, and answered `/readyz` with 200.

**Cause.** A node stopped only at a view with an unsupported version, and peers refuse its handshake before they send one.

**Fix.** A node stops when a peer of its own history, with a newer view, refuses its versions. That protects this release after the next upgrade.
Released binaries cannot change, so the tester's reproduction was not rerun, and the upgrade runbook states the case.

**Cost.** None known.

**Test.** `TestImageOfAnEarlierReleaseStopsBesideAFinalizedCluster` sees no failure without the fix.
