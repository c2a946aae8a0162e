# A rebuild without a spare node fired an alert

**Found by.** An independent tester (a model), in the area of the operator's tools.

**Symptom.** After a disk was erased during a maintenance, `ChurnlogNodeUnreachable` named the running node if its refill took over 2 minutes.

**Cause.** The node's predecessor stays an unreachable member until the last copy ends, and the rule excluded only maintenances.

**Fix.** The series of a member whose name a newer one has taken has the state `replaced`, which the rule excludes. If the successor stops, its own series fires the alert.

**Cost.** A query for `state="removing"` on that metric no longer matches replaced members.

**Failed attempts.** None.

**Test.** `TestMemberMetricsNameUnreachableAndUnhealthyNodes` and the hour of rebuilds in `alerts_test.yml` fail without the fix.
