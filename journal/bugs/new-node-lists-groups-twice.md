# A new node listed every group a second time

**Found by.** CI: `TestEachGroupIsListedByOneBroker` polled for two minutes, and then panicked on the request that its expired context had ended.

**Symptom.** For 10 minutes after its join, a node answered ListGroups with all groups, beside the oldest node. A client that concatenates the answers showed each group twice.

**Cause.** A restarted node lists all groups on purpose ([why](../group-listing.md)). The Kafka server took a node for restarted if it had an ID when the server was created.
The core starts first, and a join takes only a few milliseconds, so it could finish earlier.

**Fix.** The node reads its stored ID before the core starts.

**Test.** With a pause of 1 s between the two starts, the test never saw a list without duplicates, and it passes with the fix. `TestNodeThatJoinsBeforeItServesListsNoGroups` covers the server's part.
