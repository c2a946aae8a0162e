# MirrorMaker 2 gave a mirror 7 days of retention

**Found by.** An independent tester (a model), in the area connectors.

**Symptom.** After `retention.ms=-1` in churnlog, the Kafka mirror deleted its records.

**Cause.** DescribeConfigs called -1 a default. MirrorMaker does not copy defaults, and Kafka's is 7 days.

**Fix.** `retention.ms` is always described as a setting of the topic. Storing whether a client had set it would miss topics that never had
a limit.

**Cost.** Tools list `retention.ms=-1` for such topics.

**Test.** `TestUnlimitedRetentionTimeIsDescribedAsASettingOfTheTopic` fails without the fix. The tester's reproduction held in 3 of 3 runs.
