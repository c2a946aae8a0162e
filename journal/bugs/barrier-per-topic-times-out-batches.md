# A barrier per topic made requests for many topics time out

**Found by.** An independent tester (a model), of the fix that lets a refused change revoke abandoned ones, which caused it.

**Symptom.** At a round trip of 60 ms, an alteration of 120 topics timed out for 32 to 40 of them.

**Cause.** The node submitted a barrier before it looked up each topic, although a submitted change revokes earlier tickets by itself.

**Fix.** The topics of a request share one view again. Only a change that the node would answer by itself is repeated after a barrier.

**Cost.** Refusals still take the barrier's round trips. At that distance, an alteration of more than about 144 topics times out, as it did before the barriers.

**Failed attempts.** None.

**Test.** `TestSubmittedTopicChangesNeedNoBarrier` counts two barriers without the fix.
