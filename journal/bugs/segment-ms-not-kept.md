# segment.ms was checked only once

**Found by.** An independent tester (a model), together with min-insync-replicas-not-enforced.md.

**Symptom.** After a later, longer `retention.ms`, segments rolled later than the accepted `segment.ms`. Expired records stayed for up to a
quarter of the retention time.

**Cause.** The value was not stored.

**Fix.** Cluster version 3 stores it, and it limits the age at which a segment rolls. A retention time above 1,024 times the value is
refused, which bounds the segment list. A limit of 4 times would have hit tools that send back all described values.

**Cost.** That refusal, and a field in the topic settings of version 3.

**Test.** `TestSegmentTimeOutlastsALongerRetentionTime` and `TestSegmentTimeBoundsTheAgeOfExpiredRecords` fail without the fix.
