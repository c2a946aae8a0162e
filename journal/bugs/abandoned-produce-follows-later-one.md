# An abandoned append followed a later one

**Found by.** An independent tester (a model), from a limit that the manual recorded.

**Symptom.** A resumed node forwarded a batch whose client had closed the connection and continued elsewhere.

**Cause.** Produce did not check its socket.

**Fix.** It does so before the first attempt, and before each delayed or repeated forwarding. `acks=0` is exempt. A close that is delayed,
or hidden behind a full receive buffer, stays undetected, because backpressure looks the same.

**Cost.** One system call per Produce request. A client that closes only its sending side gets a refusal.

**Test.** `TestBatchOfAClosedConnectionIsAppendedOnlyWithoutAcknowledgement` and `TestAbandonedAppendIsNotRepeatedAtTheNextLeader` fail
without the fix. The tester's reproduction held in 3 of 3 runs.
