# The stop check missed a broken link that had no verdict

**Found by.** An independent tester (a model), in the area of the operator's tools.

**Symptom.** `maintenance` was granted for the only node that connected two voters, in the first 10 s after their link broke, and again after
the patch runbook had restarted one end. The partition had no leader for the whole maintenance.

**Cause.** The [earlier fix](check-stop-ignores-broken-link.md) took the absence of the verdict `link-faulty` as a working link. That
verdict needs 10 s of evidence, which starts again whenever one end was down.

**Fix.** Each inspected node lists its working links in its answer, and a link counts only if both ends list it. Without a verdict the refusal
is transient, because a node that has just started may not have dialed yet.

**Cost.** A check right after a restart waits for a heartbeat's round trip on each link. Between two nodes of earlier releases, only the verdict
counts. A link that broke less than 1 s ago is not yet known to be down.

**Test.** `TestStopCheckSeesABrokenLinkBeforeItsVerdict` failed without the fix: the check had no blocker.
