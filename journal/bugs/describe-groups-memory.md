# Waiting DescribeGroups requests held unreserved memory

Found by an independent tester (a model) of overload and security. 1,000 requests for 4 MB each took 2.6 GiB.

**Cause.** A call released its reservation to queue for a larger one, and kept the groups that it had.

**Fix.** If the larger reservation is not free, the call discards its results, waits and starts again. The reservation at least
doubles each time.

**Cost.** Under contention, groups are read more than once.

**Test.** `TestGroupCallDiscardsItsResultsBeforeItWaitsForMemory` fails with the restart disabled. The tester's reproduction held
in 3 of 3 runs, with at most 201 MiB.
