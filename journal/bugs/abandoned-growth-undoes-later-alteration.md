# An abandoned alteration that added partitions undid a later one

**Found by** an independent tester (a model) of the core.

**Symptom.** A client abandoned "add partitions and limit retention", and then set unlimited retention. The limit took effect afterwards, and deleted
all records. An abandoned `node remove` could follow an `undrain` in the same way.

**Cause.** The controller redeemed the [ticket](../abandoned-requests.md) on arrival, and proposed after a quorum round and the placement. The later request
overtook it, and changed no version because it changed no value.

**Fix.** Every request redeems its ticket at its proposal, or at a final answer without one. That replaces the second ticket of a maintenance, which a
later request could not revoke if it had reserved its own first.

**Rejected by reasoning.** Revoking on arrival too: concurrent requests with slow placements would restart each other without end.

**Cost.** A request that is overtaken while its client waits is prepared again.

**Test.** `TestRequestThatIsAbandonedDuringItsPlacementDoesNotUndoALaterOne`. Without the fix, the limit returns and the node is removed.
