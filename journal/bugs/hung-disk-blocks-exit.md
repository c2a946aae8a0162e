# A hung disk operation kept a node from exiting

**Found by** an independent tester (a model) of the storage fixes.

**Symptom.** Beside a hung read of the scrub, SIGTERM never ended the node. Nor did it beside a hung Fetch.

**Cause.** The exit waited without a timeout for the queues of reads, the Kafka connections, and each write and sync of the data directory.

**Fix.** Closing a queue of reads abandons a task that has run for 10 s. That covers the scrub, repairs, `verify`, retention, forwarded reads and
the sources of copies. For every other wait, a watchdog ends the process with an error 30 s after it has stopped serving, and at the latest
30 s after `--shutdown-timeout`. That equals a crash, so it abandons no write in a process that continues.

**Cost.** An exit by the watchdog may leave no shutdown record. The kernel still keeps a process whose thread it cannot interrupt.

**Tests.** `TestReadQueueContinuesSeriallyBesideAHungTask` had asserted the wait. Without the fix it finds that `Close` takes the hour of the hung task.
`TestHungExitEndsAfterTheSignalAndBothTimeouts`, `TestHungExitKeepsItsCause` and `TestSlowExitSucceeds` cover the watchdog alone.
One run of each case on a real node, with reads of a segment delayed by strace:

| Hung read | Before | After |
| --- | --- | --- |
| Scrub | Running after 60 s | Status 0 after 7.1 s |
| Fetch | Running after 60 s | Status 1 after 30.1 s |
