# Creating a topic hung the controller

**Found by.** An independent tester (a model), in the area of membership.

**Symptom.** `topic create` never returned while the first node of a new zone was being filled. The controller leader spun on one core.

**Cause.** The loop that spreads a new group over zones ran while some zone looked better. That test ignored incoming bytes and the choice
of the target counted them, so the loop moved a replica between equally crowded zones forever.

**Fix.** `findSpreadingMove` returns only a strict improvement, and serves both creation and rebalancing. The ring of a new topic also omits
nodes that their open moves will fill. I read the other loops: each leader transfer lowers a sum of squares, an exchange of replicas makes
two groups immovable, and exchanges of leaders are counted.

**Cost.** None.

**Test.** `TestNewTopicAvoidsAZoneThatOpenMovesWillFill` did not return within 30 s without the fix.
`TestPlanningEndsAndIsSafeWithFullDisksZonesDeadNodesAndOpenMoves` is the seeded property test.
