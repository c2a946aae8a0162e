# One long topic name froze a node

**Found by.** An independent tester (a model), in the area stress.

**Symptom.** A Produce request blocked the event loop for over 47 s. A DescribeLogDirs request blocked large appends and the exit.

**Cause.** Flexible versions do not limit strings, and both APIs hashed the name once per partition.

**Fix.** Any string above 32,767 bytes closes the connection. That alone would allow 2 GB of hashing, so partition keys also omit a name
above 249 bytes.

**Cost.** None.

**Test.** `TestStringAboveTheLimitClosesTheConnection` fails without the fix. `TestPartitionKeyHasABoundedSize` covers the keys. Each of the
tester's reproductions held in 3 of 3 runs.
