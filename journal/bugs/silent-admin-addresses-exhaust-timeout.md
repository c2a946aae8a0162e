# Four silent addresses made a command fail

Found by an independent tester (a model) of the operator's tools. `status` waited 2, 4, 8 and 16 s, and never reached the fifth of
nine addresses.

**Cause.** Every timeout doubled the next.

**Fix.** The timeout doubles if the node answers a probe meanwhile, or after a pass over all addresses. The pass alone would make
a slow request try 120 nodes for 2 s each.

**Cost.** One `/healthz` request per attempt that takes half of its timeout.

**Test.** `TestResponseTimeoutDoublesOnlyAfterEveryAddressWasSilent`, which was not run without the fix. The tester's reproduction
held in 3 of 3 runs.
