# With four nodes in three zones, one zone stopped the controller

**Found by.** An independent tester (a model), in the area of the core.

**Symptom.** The loss of the zone with two nodes stopped the controller and all offset commits.

**Cause.** Internal groups had four voters, two of them in that zone.

**Fix.** Internal groups have three voters if only that size survives the loss of any zone.

**Cost.** Such clusters tolerate one node failure, where five voters would tolerate two.

**Test.** `TestInternalGroupsSurviveTheLossOfAnyZone` failed without the fix.
