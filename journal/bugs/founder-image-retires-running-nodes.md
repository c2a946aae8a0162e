# A founder image retired a node of the real cluster

**Found by** an independent tester (a model) of the recorded limits; `docs/guarantees.md` had it.

**Symptom.** An isolated image issued node ID 2 again and removed it. The real node 2 dialed the image, and exited for good.

**Cause.** A node believed the retirement from any peer at its stored address, an exception meant for survivors of a disaster recovery.

**Fix.** That exception needs a later recovery history. Within one history, the peer must pass the lineage checks and have a view that is at least as
new. A retired peer is never believed.

**Cost.** None known.

**Test.** `TestFounderImageRetiresNoNodeOfTheLaterCluster`. With the exception, the node retires. The tester's reproduction held in 3 of 3 runs.
