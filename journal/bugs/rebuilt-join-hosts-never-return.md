# No node joined after all join hosts were rebuilt at once

**Found by** an independent tester (a model).

**Symptom.** The three machines in `--join` were rebuilt concurrently. They found only each other, and so did every later node.

**Cause.** An empty node knows only `--join`, and members with a controller did not dial those addresses.

**Fix.** While no join address belongs to a live member, each controller voter probes one every 3 s, and invites an empty node there. That node
accepts only if the two lists have a common entry, so that a reused address is not captured.

**Cost.** One connection per voter and 3 s in that state.

**Test.** `TestNodesJoinAfterAllJoinHostsWereRebuiltAtOnce` times out without the fix. The tester's reproduction held in 3 of 3 runs.
