# A node got no view after all its peers were rebuilt

**Found by** an independent tester (a model) of membership.

**Symptom.** The node counted as live, kept its old view, and blocked moves and new topics.

**Cause.** It looked for a source only among the members of its view, which were all retired.

**Fix.** Without controller contact, it also probes linked nodes that are newer than its view.

**Cost.** Up to two more probes per round, on existing links.

**Test.** `TestNodeGetsTheViewAfterAllItsPeersWereRebuilt` times out without the fix. The tester's reproduction held in 3 of 3 runs.
