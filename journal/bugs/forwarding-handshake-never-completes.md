# Forwarding never worked at a round trip of 450 ms

**Found by.** An independent tester (a model), in the area clients.

**Symptom.** With TLS, every forwarded append and offset commit failed on a healthy cluster.

**Cause.** The handshake takes three round trips, and its limit was 1 s.

**Fix.** The limit is 7 s unless the node is suspected, and the acceptor waits longer for the first frame.

**Cost.** See distant-drain-loses-forwarded-appends.md.

**Test.** `TestAppendWaitsForTheHandshakeWithADistantLeader` fails without the fix. The tester's reproduction held in 3 of 3 runs.
