# The leaders of hot partitions passed leaderships back and forth

**Found by.** Code review (a model). It was reproduced in the planner's tests, not on real processes.

**Symptom.** With three hot partitions on five nodes and 20% noise, leaders still changed 195 times in the last 100 of 400 load samples.

**Cause.** A node shed leaderships to the leader of another hot partition, which shed them back at the next peak of its rate.

**Fix.** Such a node receives a partition that is not warm only while it stays within 85% of the mean load.

**Cost.** If all other voters lead hot partitions, the node keeps that leadership.

**Test.** `TestLeadersOfHotPartitionsPassNoLeadershipBackAndForth` failed without the fix, with those 195 changes.
