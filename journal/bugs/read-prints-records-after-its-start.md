# `read` printed records from after its start

**Found by.** An independent tester (a model), in the area recent fixes. The fix in read-omits-added-partitions.md caused it.

**Symptom.** If partitions were added while `read` ran without `--follow`, it printed their records, which were newer than the end that it
had taken for the other partitions.

**Cause.** It confirmed the partition count after it had printed the known partitions, and took the ends of the added ones only then.

**Fix.** It confirms the count and takes every end before it prints the first record. If no node confirms within 2 s, it prints the known
partitions and asks again. The earlier end of a partition that it finds then is unknown, so it fails if that partition has records to print.

**Cost.** The first record waits for the confirmation, or for 2 s without a controller.

**Test.** `TestReadOmitsAPartitionThatIsAddedAfterItsFirstRecord` and `TestReadFailsIfItFindsPartitionsAfterItsFirstRecord`. Without the fix,
both print the records of the late partitions.
