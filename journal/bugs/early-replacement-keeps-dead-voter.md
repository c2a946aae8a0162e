# Internal groups kept a dead voter

**Found by.** An independent tester (a model), in the area of membership.

**Symptom.** A node that joined before a dead one timed out raised the internal groups to four voters. The next failure stopped the
controller.

**Cause.** A dead node counted toward the internal replica count while it held a replica, and kept its replicas because it counted.

**Fix.** A dead node counts only up to a size of three.

**Cost.** A cluster of four or five copies the internal partitions again when a dead node returns.

**Test.** `TestEarlyReplacementTakesOverTheInternalReplicasOfADeadNode` failed without the fix.
