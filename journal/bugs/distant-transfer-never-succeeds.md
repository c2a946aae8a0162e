# A transfer to a distant node repeated without end

**Found by** an independent tester (a model) of membership. With sites 450 ms apart, a partition started about 46 terms in 40 s.

**Cause.** The target's election timed out after 200 to 400 ms, before the votes arrived.

**Fix.** The timeouts of a candidate and of its voters include the measured round trips. Failed transfers still have no backoff across terms: in a simulation, a preferred leader that crashed whenever it led did so 55 times in a minute.

**Cost.** Distant groups fail over later, by a round trip for each earlier voter that cannot win. Voters of earlier releases keep their short timeouts.

**Test.** `TestTransferToADistantVoterTakesOneElection` fails without the fix. The tester's reproduction held in 1 of 1 runs. Its variants were not run.
