# An abandoned creation undid a deletion

**Found by** an independent tester (a model) of the core.

**Symptom.** A client abandoned CreateTopics for an existing topic on a delayed node, and then deleted the topic. It existed again.

**Cause.** The [ticket](abandoned-requests.md) of a creation covered the name, and that of a deletion the ID, so neither revoked the other.

**Fix.** Every ticket for an existing topic has the scope of its name.

**Cost.** None.

**Test.** `TestAbandonedCreationDoesNotUndoADeletion`. Without the fix, the topic is created again.
