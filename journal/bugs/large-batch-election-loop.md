# A batch that took over 2.55 s to replicate deposed each leader

**Found by** an independent tester (a model) who followed up reports. A 16 MB append at 100 Mbit/s failed after 60 s and 11 or more terms.

**Cause.** The leader's retries waited behind the entry, so its followers counted as unresponsive.

**Fix.** A heartbeat says for how long the peer's next one has been overdue. A silent link is closed, so on an open one that is the wait behind a frame that is still arriving. It counts as round trip, and a follower has two round trips to respond.

**Cost.** The field needs cluster version 3. Until then the bug remains.

**Test.** `TestLeaderStaysWhileALargeEntryCrossesSlowLinks` fails without the fix. The tester's reproduction held in 1 of 1 runs. Its variants were not run.
