# A restart in maintenance let a removal skip its check

**Found by.** An independent tester (a model), in the area of recent fixes. Its script was not kept.

**Symptom.** `node remove` was accepted for a node that was only restarting in maintenance, although the others could not take its replicas.
A removal cannot be undone, so the node stayed `removing`.

**Cause.** An announced exit, a refused connection and 10 s of silence [each counted as a stop for good](removal-during-split-skips-check.md),
even though the maintenance said that the node would return.

**Fix.** A node in maintenance counts as running, and the error says so.

**Cost.** Without a spare node, the removal of a machine that died in maintenance needs `node maintenance --end` or `--wait`. A restart outside
maintenance still cannot be told from a termination.

**Test.** `TestRestartInMaintenanceDoesNotSkipTheRemovalCheck` failed without the fix in all three cases: the removal succeeded.
`TestNodeThatIsDownInMaintenanceIsRemovedBesideASpare` guards the other direction.
