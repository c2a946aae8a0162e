# A drain between distant sites lost forwarded appends

**Found by.** An independent tester (a model), in the area clients.

**Symptom.** With TLS and a round trip of 100 ms, kafka-go lost up to 61 records, and kafka-python failed up to 13 sends.

**Cause.** A handshake above 200 to 400 ms counted as a refusal by the leader. The search then tried random members until it expired.

**Fix.** Requests are repeated while the handshake with a live leader lasts, and use that connection once it is open. They still ask other
members meanwhile, because a removed node has no other way to learn that the leader is dead.

**Cost.** A request for a live but unreachable leader can wait 7 s, once per term.

**Test.** `TestAppendWaitsForTheHandshakeWithADistantLeader` fails without the fix. The tester's reproduction held in 3 of 3 runs.
