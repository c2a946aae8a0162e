# `append` needed the controller for a small batch limit

**Found by.** An independent tester (a model), in the area operator.

**Symptom.** Without a controller, `append` timed out on a topic whose batch limit is below the default.

**Cause.** DescribeConfigs answers only from a current view, so `append` sized its batches by the default. The node refused them retriably.

**Fix.** A node that cannot synchronize its view within 500 ms gives `append` the last known settings, which are those that it enforces. It
recognizes the command by its software name. Other clients still get an error, because they may write back what they have described.

**Cost.** `append` waits 2 s instead of 1 s for a node that does not answer this request.

**Test.** `TestAppendCommandGetsTheBatchLimitWithoutAController` fails without the fix. The tester's reproduction held in 3 of 3 runs.
