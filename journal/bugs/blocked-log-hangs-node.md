# A full log pipe hung a node

**Found by.** An independent tester (a model), in the area of open leads.

**Symptom.** With a stalled log reader, the event loop stopped at its next record, and the node ignored SIGTERM.

**Cause.** Records were written synchronously.

**Fix.** A goroutine writes from a queue of 2 MiB. Beyond that, records are dropped and counted. A caller waits at most 20 ms, and only if
the queue was empty, so a crash normally loses no record. Audit records are never dropped: they have another 2 MiB, and then the admin
request waits.

**Cost.** An admin change takes 1 s longer per audit record while the log is blocked. Queued records are lost if the node exits meanwhile.

**Test.** `TestNodeServesAndExitsWhileItsLogIsClosedOrFull/full` timed out without the fix.
`TestBlockedOutputDropsAndCountsAllButAuditRecords` covers the queue.
