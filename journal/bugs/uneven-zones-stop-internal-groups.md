# With one large zone, its loss stops the controller

**Found by.** An independent tester (a model), in the area of the core. The tester derived it from the code.

**Symptom.** If two of three zones have one node each and the third has three or more, that zone holds three of five internal voters.

**Cause.** The internal replica count ignores zones.

**Fix.** Open. I limited such clusters to three voters. Simulator seed 7 then failed: a rebuild passes through such a layout, and the
controller shrank from five voters to three in the middle of a campaign. A fix must tell a lasting layout from a passing one.

**Proof.** No placement keeps both promises in this layout. To survive the loss of the large zone, the two single nodes must contain a quorum. To survive
any two failures, the large zone must contain one. Those quorums would be disjoint. Three voters only exchange one outage for the other.

**Cost.** None.

**Test.** `TestInternalGroupsSurviveTheLossOfTheOnlyZoneWithSeveralNodes` is an expected failure.
