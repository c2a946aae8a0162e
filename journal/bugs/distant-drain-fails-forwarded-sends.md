# A drain between distant nodes failed forwarded sends

**Found by.** An independent tester (a model), in the area of clients.

**Symptom.** With a round trip of 300 ms between the nodes, drains failed a few sends of kafka-python 2.0, which does not retry.

**Cause.** A forwarded request searched for the new leader for a fixed 1 s, but each attempt on another member takes a round trip or more.

**Fix.** The search also lasts ten round trips to the farthest member, and at most 5 s. The tester's script failed in 3 of 3 runs before, and held in 3 of 3 after.

**Cost.** A partition without a leader delays the other requests of a connection once, by up to 5 s instead of 1 s.

**Failed attempts.** Simulated drains did not reproduce it in 30 seeds, so the test uses an election.

**Test.** `TestLeaderSearchOutlastsAnElectionBetweenDistantNodes` fails without the fix, with a refusal after 1.3 to 1.4 s.
