# A node far from the controller never had a current view

**Found by.** Code review (a model).

**Symptom.** In a test whose controller answers after 600 ms, no request got a current view. Such a node answers for an unknown topic or an
oversized batch with a retriable error for good, and cannot confirm a partition count.

**Cause.** The limit was 500 ms. An update takes a round trip to the controller leader and one to its quorum, so 250 ms each exceed it.

**Fix.** The limit grows by twice the duration of an update, by at most 4 s. That duration is the shorter of the last two updates that did
not overlap, so one election does not count.

**Cost.** The first two requests on a distant node still get the retriable error. When the controller fails, one request there waits longer.

**Test.** `TestViewBecomesCurrentAtLongRoundTrips` fails without the fix. `TestOneSlowViewSyncDoesNotExtendTheTimeout` covers the election.
