# A stored assignment crashed each node that described it

Found by an independent tester (a model) of overload and security. An assignment of 430 KB expanded to 19 GB of JSON.

**Cause.** Each assigned partition became a row that repeated a topic name of 32,000 bytes.

**Fix.** Only partitions that exist get a row. A name above 249 bytes, or more than 524,288 elements, makes a stored assignment
invalid and a new one refused. Four descriptions and one list of all groups are built at a time.

**Cost.** Concurrent descriptions wait for each other.

**Tests.** `TestOversizedAssignmentsAndSubscriptionsAreInvalid` fails without the fix.
`TestConsumerGroupHasNoRowsForAbsentPartitions` covers the rows. The tester's reproduction held in 3 of 3 runs, in which the
assignment was refused.
