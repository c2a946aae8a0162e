# One hung read stopped the scrub and the freeing of expired blocks

**Found by** code review (a model), during the fix of [hung lookups](hung-lookups-block-all-lookups.md).

**Symptom.** While one read hung, the scrub found no damage in other files, and a full disk kept the expired blocks of other replicas.

**Cause.** Both passes are sequential, and waited for each disk operation without a timeout.

**Fix.** A pass abandons an operation that has run for `sched.HungReadTimeout`, 10 s. The scrub continues with the next file. The next freeing
pass omits that replica until the operation returns.

**Tests.** Without the fix, the other file is not repaired within 2 minutes in `TestScrubSkipsAFileWhileItsReadHangs`, and the other replica
does not shrink in `TestHungIndexReadOnlyDelaysFreeingOfAnotherReplica`. Both are simulated.

**Cost.** A timer per operation. After a read of 10 s, the rest of its file waits for a scrub pass in which that read returns.

**Limit.** Each abandoned read keeps a thread, a descriptor and its buffers. A pass therefore pauses while 16 of its reads hang, which
`TestScrubLimitsItsHungReads` checks for the scrub.
