# An abandoned creation undid a deletion

**Found by** an independent tester (a model) of the core.

**Symptom.** A client abandoned CreateTopics for an existing topic on a delayed node, and then deleted the topic. It existed again.

**Cause.** The [ticket](../abandoned-requests.md) of a creation covered the name, and that of a deletion the ID, so neither revoked the other.

**Fix.** A deletion also revokes the earlier tickets for the topic's name.

**Failed attempt.** Giving every ticket for a topic the scope of its name caused [a loss](mixed-release-tickets-do-not-overlap.md) and
[a starvation](refused-creations-starve-alteration.md).

**Cost.** None.

**Test.** `TestAbandonedCreationDoesNotUndoADeletion`. Without the fix, the topic is created again.
