# OffsetDelete got a false NON_EMPTY_GROUP

Found by an independent tester (a model) of consumer groups. 2 to 6 of 33 requests were refused while the group rebalanced.

**Cause.** The deletion requires the generation whose subscriptions the node has read, and the node passed that refusal on.

**Fix.** The node reads and tries again, up to 8 times, and then answers NOT_COORDINATOR.

**Cost.** None known.

**Test.** `TestOffsetDeletionIsRepeatedAfterANewGeneration` fails without the repetition. The tester's reproduction held in 3 of 3
runs.
