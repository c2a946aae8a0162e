# An abandoned change took effect after a later one was refused

**Found by** code review (a model) of [an earlier fix](abandoned-creation-undoes-deletion.md), and shown in the simulator.

**Symptom.** A client abandoned the deletion of a topic, and its creation of that name got 409. The topic was then deleted. Likewise, an abandoned
creation of a topic or user followed a deletion that got 404.

**Causes.**

1. A refused creation revoked the [tickets](../abandoned-requests.md) for the topic's name, but not those for its ID.
2. A node or the CLI refused a change after its own lookup, so the controller revoked nothing. A deletion whose topic had just disappeared revoked the empty name.
3. The controller computed a refusal from its view, while the earlier change was in its log but not committed.

**Fix.** A request for a name also revokes the tickets for its ID. A node gets the view for such a lookup from a request that has a ticket and changes
nothing, and the CLI sends one if its lookup finds nothing. If a proposal for the object may have been uncommitted, the controller commits an empty
command and computes its answer again. No stored format changes. The bug remains while the controller leader, or the node that gets the later request, runs an earlier release.

**Cost.** One more round trip to the controller, or two per topic of a Kafka request with many. A refused request makes concurrent ones for its topic
start again, with [priority](repeated-requests-starve-distant-change.md). `user delete` of an absent user has an audit record.

**Test.** Without the fix, the abandoned change takes effect in `TestAbandonedDeletionDoesNotFollowARefusedCreation`,
`TestAbandonedChangeDoesNotFollowARefusedOne` and `TestRefusalWaitsForAnEarlierProposal`.
`TestChangesThatANodeRefusesByItselfRevokeEarlierTickets` covers the Kafka API, and `TestClientSendsAChangeEvenIfItsLookupFindsNothing` the CLI.
