# `append` hashed keys over the partition count of a deleted topic

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A topic of 3 partitions was deleted and created again with 2, while one node was cut off. Through that node, `append` stored keys
in the wrong partition with exit status 0, and `read` failed with "topic not found".

**Cause.** `confirmPartitionCount` kept the highest reported count, but a count only rises within one topic ID. Its confirmation, that the
next partition is unknown, was also only an upper bound. `read` listed offsets before the confirmation, and took an unknown partition for an unknown topic.

**Fix.** A count is confirmed if the node repeats it after it has synchronized its view, and then replaces all others. `read` confirms first,
and retries an unknown partition above 0. Without `--follow`, it replaces a client that has the deleted topic's ID before its first record.

**Cost.** One more Metadata request per node.

**Tests.** `TestAppendIgnoresThePartitionCountOfADeletedTopic` and `TestReadIgnoresThePartitionCountOfADeletedTopic`. Their broker synchronizes only for
ListOffsets. Without the fix they fail with "invalid record partitioning choice" and "topic not found".
