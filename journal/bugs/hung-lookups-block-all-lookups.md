# Four hung timestamp lookups blocked all lookups of a node

**Found by** an independent tester (a model) of the core. Code review (a model) found the other resources in the table.

**Symptom.** While reads of one segment hung, `read --start-time` got no response for another topic whose sole replica was on that node.

**Cause.** A read kept a node-wide resource for as long as it hung, as with [direct reads](hung-reads-block-direct-reads.md).

**Fix.** No read holds such a resource for longer than `sched.HungReadTimeout`, 10 s.

| Resource | Change | Test |
| --- | --- | --- |
| Permits of timestamp searches and index scans | Taken over if none was released in that time | `TestHungReadsKeepNoPermit` |
| Queues of forwarded reads, `verify` and repairs | A `sched.ReadQueue` starts its next task | `TestReadQueueContinuesSeriallyBesideAHungTask`, of the queue alone |
| The repairer's single step | Other files continue | `TestHungRepairOnlyDelaysThatOfAnotherFile` |
| A catch-up source's four queues | Reclaimed at the next request, up to 64 times | `TestDiskPoolReclaimsTheQueueOfAHungTask`, of the pool alone |
| The queue of all segment writes | Retention reads indexes on another one | `TestHungIndexReadOfRetentionDelaysNoWrite` |
| Descriptors, buffers and request slots of retries | A read fails if it overlaps one that has run for 5 s | `TestRetryOfAHungReadFailsUntilThatReturns` |

Without the fix, the second operation of each test waits for the hung read, or fails its assertion at once.

**Cost.** A goroutine and a timer per queued read, and a clock reading per file read. A disk that needs 5 s for a read causes retriable errors.

**Limits.** Each hung range of bytes causes its own delay and keeps a descriptor. The scrub, and the pass that frees expired blocks on a full disk,
have [their own timeout](hung-read-stops-scrub.md).
