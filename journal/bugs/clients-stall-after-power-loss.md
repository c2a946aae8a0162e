# Clients stall after a power loss or a pause

**Found by.** Recorded in power-loss.md and the manual.

**Symptom.** Appends wait 15 to 50 s, although new leaders exist within 2 s. One run with 1 s timeouts had a delay of 27 s.

**Cause.** A silent node closes no connection, and clients send nothing to the new leader until their request has timed out.

**Open.** No other node can end that connection, so the default delay has no fix in the server. The delay of 27 s was not reproduced or
traced.

**Test.** `TestDefaultProducerLeavesASilentLeaderBeforeItsRequestTimeout` is an expected failure: franz-go still waits although its metadata
names the new leader.
