# An isolated node kept its clients

**Found by.** An independent tester (a model), in the area clients.

**Symptom.** Clients of a leader that lost its peer links stalled until the links returned.

**Cause.** It suspected all peers, so its Metadata listed only itself, as the leader. Clients then knew no other node.

**Fix.** A node that reaches neither the controller nor a majority lists suspected nodes too. Without controller contact it does not name
itself for a group without a quorum, and it closes a connection after 2 s of refusals. Listing suspects in every controller outage was
rejected: admin clients would wait for dead nodes. Clients without a software name still get the last leader, because kafkajs rejects a
whole response for one error.

**Cost.** During a controller outage, a client of a leaderless partition reconnects every 2 s.

**Test.** `TestIsolatedNodeListsAllBrokersAndClaimsNoLeadership` and `TestPersistentRefusalsEndAConnectionOnlyIfAnotherNodeMayHelp` fail
without the fix. The tester's reproduction held in 3 of 3 runs. Java and librdkafka resumed 4 to 5 s after `status` reported availability.
Other clients were not measured.
