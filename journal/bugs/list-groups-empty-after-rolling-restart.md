# ListGroups returned no group after a rolling restart

**Found by.** An independent tester (a model), in the area of clients.

**Symptom.** A sarama client got its Metadata while the oldest node was stopped. After the other nodes had been restarted or rebuilt, it listed no group, with no error.

**Cause.** A node lists groups if it remembers that Metadata has omitted the oldest node. A new process remembers nothing.

**Fix.** A process that may have a predecessor at its address cannot exclude an omission, and lists for its first 10 minutes.
That is a restarted member, or a node that joined a cluster from which an older node has left.

**Cost.** A client that concatenates the answers shows duplicate groups during those 10 minutes.

**Failed attempts.** None.

**Test.** `TestRestartedNodeListsGroups` fails without the fix, because the node relies on the oldest one. `TestNewNodeListsGroupsOnlyIfAnOlderNodeHasLeft` covers rebuilds.
