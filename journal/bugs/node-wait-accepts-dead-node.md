# `node wait` called a dead node live

**Found by.** An independent tester (a model), in the area of the operator's tools.

**Symptom.** After all other nodes restarted, the command succeeded for a silent node.

**Cause.** A new controller leader reports a node as live for 3 s unless it is suspected, and a restart erases suspicions.

**Fix.** The command waits for `confirmed`, which needs an answer to this poll. Under an earlier controller it waits for a disk usage, which
only a report in the present term sets. `live` keeps its meaning, because other commands must not skip a node that may run.

**Cost.** None.

**Test.** `TestNodeWaitsNeedPositiveEvidence` failed without the fix in both "not reached yet" cases.
`TestSilentNodeIsNotConfirmedAfterARestartOfAllOthers` covers the controller.
