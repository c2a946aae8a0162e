# Hung segment writes and reads were no stall

**Found by** an independent tester (a model) of storage.

**Symptom and cause.** A leader whose segment writes or reads hung kept leading. Only WAL commits and overdue checkpoints were timed.

**Fix.** Segments, catch-ups and repairs use a file system that counts pending operations. Opens, reads and writes each stall after 2 s without a
completion. Any single operation stalls after 10 s, which finds one hung read among cached ones and spares a long sync.

**Cost.** Two mutex operations per file operation. A sync of over 10 s moves the leaderships.

**Tests.** `TestLeaderWithAHungSegmentOperationHandsOver` times out without the fix. `TestOneLongOperationIsAStallOnlyAfterItsTimeout` covers the
second rule. The tester's two reproductions each held in 3 of 3 runs.
