# A repair needed the whole batch on one peer

**Found by** an independent tester (a model) of storage.

**Symptom and cause.** Three replicas with damage in different chunks of one batch never repaired each other. A source refuses a chunk unless its
whole batch verifies.

**Fix.** If all refuse, the node fetches their unverified bytes, finds the runs of pages that differ, and tries up to 64 combinations against the
checksum, the majority first.

**Cost.** Damage that stays is fetched again every 5 s. Earlier releases supply only verified bytes.

**Test.** `TestReplicasWithDamageInDifferentPartsOfOneBatchRepairEachOther` times out without the fix. The tester's reproduction held in 3 of 3 runs.
