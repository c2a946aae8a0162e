# With one large zone, its loss stops the controller

**Found by.** An independent tester (a model), in the area of the core. The tester derived it from the code.

**Symptom.** If two of three zones have one node each and the third has three or more, that zone holds three of five internal voters.

**Cause.** The internal replica count ignores zones.

**Fix.** Open. I limited such clusters to three voters. Simulator seed 7 then failed: a rebuild passes through such a layout, and the
controller shrank from five voters to three in the middle of a campaign. A fix must tell a lasting layout from a passing one.

**Cost.** None.

**Test.** `TestInternalGroupsSurviveTheLossOfTheOnlyZoneWithSeveralNodes` is an expected failure.
