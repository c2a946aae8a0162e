# A delayed leader resigned and won again without end

**Found by** an independent tester (a model) of membership. With two of three voters at a round trip of 1.2 s, no append succeeded in 18 terms.

**Cause.** One healthy voter was enough for a resignation, and the pre-vote that announces it gave the same node a head start.

**Fix.** A leader resigns only if the voters that have not failed are a quorum, and then starts no election for 3 s plus five round trips. The first rule alone failed on 2 of 8 seeds of `TestGroupElectsAStableLeaderAtRoundTripsOfSeconds`.

**Cost.** If the other voters then lose their quorum, the group waits out that delay.

**Test.** `TestGroupWithADelayedMajorityKeepsItsLeader` fails without the fix. The tester's reproduction held in 1 of 1 runs. Its variants were not run.
