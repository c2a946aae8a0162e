# `node wait --caught-up` succeeded at once during an upgrade

**Found by.** An independent tester (a model), in the area of the operator's tools.

**Symptom.** Under a controller of the first release, the command succeeded for a node that had 0 of 30,000 records.

**Cause.** That release sends no count of lagging replicas, and the absent field decodes as 0.

**Fix.** If the status lacks `confirmed`, the command also needs a healthy cluster or the node's own `/readyz/voters`. The count itself
cannot tell, because c7eabd0 omits a zero too.

**Cost.** Under an earlier controller, a client that cannot reach the node's admin address waits for a healthy cluster.

**Test.** `TestNodeWaitsNeedPositiveEvidence/earlier_release,_lagging` failed without the fix.
