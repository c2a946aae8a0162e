# The repair of a dead controller leader took two timeouts

**Found by.** An independent tester (a model), in the area of membership.

**Symptom.** 128 replicas were rebuilt after one dead-node timeout, and the other 73 after two.

**Cause.** Placement chose a new preferred leader for the controller group without regard to the present one. The transfer started a term,
in which all downtimes are zero.

**Fix.** The controller group prefers its present leader.

**Cost.** None.

**Test.** `TestRepairOfTheControllerLeaderKeepsItsSuccessor`. Its first forms passed without the fix, because the election and placement
chose the same node. It now pauses that node, and fails without the fix.
