# Stalled senders blocked appends

Known from `kafka-memory.md`. Beside 300 `monitor` connections that sent 500 KB of a 4 MiB request, my append of 900 KiB to
c7eabd0 timed out after 30 s. With 8,200 bytes, as first reported, it was not blocked.

**Cause.** Six such requests fill their size class, and each timed out only after it had been granted its memory.

**Fix.** One user holds or awaits at most three quarters of a class. A connection that has not sent 32 KiB times out in the queue.
A slow reader's progress is the bytes that it acknowledges, because the kernel resumes a writer only when much of the send buffer
is free.

**Cost.** A secured cluster with one user has a quarter less buffer memory. Stalled connections still delay those of the same
user, and so all on a cluster without a secret.

**Tests.** `TestStalledSendersOfOneUserDoNotBlockAnother` fails with shares disabled.
`TestSendersThatStallInTheQueueForMemoryTimeOutThere` and `TestSlowReaderMakesProgressWhileItsWriterIsBlocked` cover the rest. The
same append succeeded in 3 of 3 runs. I did not reproduce the disconnection of slow readers on real processes.
