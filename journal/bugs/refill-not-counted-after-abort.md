# A refill whose last move was aborted was never counted

**Found by.** `TestThreeRebuildsAtOnceAmong120NodesKeepTheGuaranteedRate`, after a change in the timing of joins.

**Symptom.** A node had received 19 replicas, but `churnlog_refills_total` stayed 0, and it logged no `refill completed`.

**Cause.** The meter ignored a refill if all its open moves ended by an abort, even if that was only the last of 20.

**Fix.** Such a refill counts if more of its moves have finished than were aborted at its end.

**Cost.** None.

**Test.** The same test, unchanged. Without the fix it timed out while waiting for the refill. It reaches this case only under some schedules.
