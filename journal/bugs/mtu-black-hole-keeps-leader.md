# A leader whose large packets were lost was never replaced

**Found by** an independent tester (a model) who followed up reports. Its partitions kept their terms, and appends failed after 40 s.

**Cause.** Each stalled link was redialed at once, and the response to an empty append made the follower count as responsive.

**Fix.** After a session that ended with entries in flight, the same process counts only once it accepts an entry, has the whole log or needs a catch-up. A leader that loses its quorum that way starts no election for 3 s, because its longer log would win.

**Cost.** Resets of the links to a quorum within about two round trips cause an election, which waits 3 s if only the former leader can win.

**Test.** `TestLeaderWhoseLargeFramesAreLostIsReplaced` fails without the fix. The tester's reproduction held in 1 of 1 runs. Its variants were not run. That run had 20 attempts, and its slowest append took 3.0 s.
