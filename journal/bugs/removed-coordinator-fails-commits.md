# A topic deletion failed commits for other topics

Found by two independent testers (models), of consumer groups and of request histories: a removed coordinator failed every commit
after any topic deletion. A third showed single failures on active nodes during 200 deletions.

**Cause.** The shard's leader refused every view from before the last deletion, and a removed node's view never advances.

**Fix.** It refuses only a request that names a retired partition. For an OffsetFetch of all topics, it omits the offsets of
retired partitions.

**Cost.** None known.

**Test.** `TestRequestFromBeforeTopicDeletionIsStale` had required the refusal of an unrelated partition. It now requires it for
the deleted one, in commits and fetches, and success for the other, and fails with the old rule. The three reproductions held in 3
of 3 runs each.
