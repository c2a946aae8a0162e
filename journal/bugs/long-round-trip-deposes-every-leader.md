# No leader served at a round trip of 3 s

**Found by** an independent tester (a model). An append timed out after 100 s, in term 22.

**Cause.** A new leader stepped down after 2.55 s without a response, whatever the round trip.

**Fix.** A follower has at least two round trips to respond, and the voters start their pre-votes a round trip apart.

**Cost.** A distant leader notices unresponsive followers later.

**Test.** `TestGroupElectsAStableLeaderAtRoundTripsOfSeconds` fails without the fix. It uses round trips of 3 s and 8 s. The tester's reproduction was not rerun.
