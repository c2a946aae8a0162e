# An isolated node kept kafkajs, kafka-go and group members

**Found by.** An independent tester (a model), in the area clients. An earlier one had reported the coordinator as a lead.

**Symptom.** After a leader had lost its peer links, a kafkajs producer and a kafka-go consumer stalled until the links returned. The node also
kept naming itself in FindCoordinator.

**Cause.** The fix in isolated-node-captures-clients.md hid the deposed leader only from clients with a software name, because the others
reject a response with an error. FindCoordinator named only nodes that this one reaches.

**Fix.** A node that reaches neither the controller nor a quorum of the group names a replica that it cannot reach. Any node forwards kafkajs's
requests and those of groups. The choice is random, so a kafka-go consumer, which needs the leader, finds it by asking again. Refusing Metadata
was rejected: during a controller outage, one partition without a quorum would stop the clients of all others.

**Cost.** If that quorum and the controller are really down, these clients dial dead nodes. A producer without idempotence may change its node
at a refresh, which can reorder its batches.

**Test.** `TestIsolatedNodeNamesTheOtherReplicasToClientsThatNeedALeader` and `TestIsolatedNodeNamesTheOtherReplicasAsCoordinators` fail without
the fix. The tester's reproduction held in 1 of 1 run. It has no consumer group.
