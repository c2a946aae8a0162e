# Two described topic settings were not in effect

**Found by.** Code review (a model).

**Symptom.** While a topic grew from one replica to three, DescribeConfigs reported `min.insync.replicas=2`, and one replica acknowledged.
`segment.ms=0` was accepted, and then described as unset.

**Cause.** The default came from the topic's replica count, which is a target. The metadata uses 0 for an unset `segment.ms`.

**Fix.** The default is at most the lowest majority of the topic's partitions. `segment.ms=0` is stored as 1, like `retention.ms=0`. Kafka refuses
it, but earlier releases documented any value as valid without a retention time.

**Cost.** DescribeConfigs visits each partition of its topics.

**Tests.** `TestDefaultMinInSyncReplicasIsTheQuorumInEffect` and `TestSegmentTimeOfZeroIsTheLowestLimit` fail without the fix.
