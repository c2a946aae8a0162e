# With four nodes in three zones, one zone stopped the controller

**Found by.** An independent tester (a model), in the area of the core.

**Symptom.** The loss of the zone with two nodes stopped the controller and all offset commits.

**Cause.** Internal groups had four voters, two of them in that zone.

**Fix.** Four nodes in three zones keep three internal voters, which tolerate as many node failures.
[Larger clusters with uneven zones](uneven-zones-stop-internal-groups.md) remain open.

**Cost.** None.

**Test.** `TestInternalGroupsSurviveTheLossOfAnyZone` failed without the fix.
