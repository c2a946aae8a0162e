# InitProducerId can wait longer than 500 ms (a cost of another fix)

**Found by** an independent tester (a model) of the clients.

**Symptom.** On a node with a round trip of 300 to 600 ms to a controller that then stopped answering, it took 1.3 to 1.7 s.

**Cause.** [The wait for current metadata](distant-view-is-never-current.md) grows with the measured round trip.

**Why it stays.** With 500 ms, a distant node would issue every producer ID from an old view. Such a producer may start at any sequence in the newest
topics, so its first batch could be overtaken. The changelog lists the cost, and `TestOneSlowViewSyncDoesNotExtendTheTimeout` bounds the usual wait.
