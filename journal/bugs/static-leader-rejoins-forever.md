# A static leader with fewer topics rejoined without end

Found by an independent tester (a model) of the open leads. A Java 3.3 consumer made over 18,000 joins in a minute, and two
partitions had no consumer.

**Cause.** It rejected its predecessor's assignment, and each identical rejoin kept the generation.

**Fix.** A rejoin rebalances if the member's assignment has a topic outside its subscription. The shard's leader proposes an
existing command for that, so no cluster version is needed. The restart itself still starts no rebalance.

**Cost.** With an assignor that assigns unsubscribed topics, every rejoin rebalances.

**Test.** `TestRejoinWithAnAssignmentOutsideTheSubscriptionRebalances` fails with the fix disabled. The tester's reproduction held
in 3 of 3 runs.
