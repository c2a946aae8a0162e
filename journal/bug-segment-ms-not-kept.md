# segment.ms is checked only once

**Found by.** An independent tester (a model), together with bug-min-insync-replicas-not-enforced.md.

**Symptom.** After a later, longer `retention.ms`, segments roll later than the accepted `segment.ms`. Expired records stay for up to a
quarter of the retention time.

**Cause.** The value is not stored.

**Open.** Nothing was built. Refusing the longer retention would hit tools that send back all described values, and keep deleting records.
Honoring a small value under a long retention would make the segment list unbounded.

**Test.** `TestSegmentTimeOutlastsALongerRetentionTime` is an expected failure.
