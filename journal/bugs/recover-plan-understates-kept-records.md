# `recover plan` put the cut before records that the recovery kept

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** After a survivor had restarted, the plan said "records from offset 0 on" for a partition that kept 10 records.

**Cause.** The figure was the end of the applied records. A recovery keeps the survivor's whole log, and a replica without a quorum applies nothing
beyond its stored commit index.

**Fix.** The survey applies the rest of the log to a copy of the producers' state, so duplicate and refused batches do not count.

**Cost.** A survey copies the producer table of each partition that has unapplied entries.

**Tests.** `TestPlanCountsTheUnappliedRecordsOfARestartedSurvivor` gets 0 for 10 without the fix. `TestPredictedEndOffsetOmitsDuplicateAndRefusedBatches`.
