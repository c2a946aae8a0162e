# A leader whose large packets were lost got its partitions back every 2.5 s

**Found by** an independent tester (a model) of the core. With six nodes, the leader epoch reached 66 in 80 s, every cycle failed an append, and `status` named no node.

**Cause.** Only the links to the node's followers broke, and only while it led. They were redialed before it counted as `disconnected`, and they were not the majority that `flapping` required. So it stayed the healthy preferred leader.

**Fix.** A node counts the leaderships that it loses without a transfer while two of its links reconnect. From the third loss it is `flapping`, for a backoff that doubles from 15 s to 4 minutes. Links to peers that are already blamed do not count. No format changes.

**Cost.** A repaired node gets its leaders back up to about 4 minutes later. A node that still has the fault leads once after each backoff, which interrupts its partitions for about 1.6 s. A leader that crashes has [its own count](crashing-leader-returns.md).

**Test.** `TestLeadershipStopsReturningToANodeWhoseLargeFramesAreLost` fails without the fix, because the term exceeds 16. The tester's reproduction held in 1 of 1 runs, with epoch 9 after 60 s.
