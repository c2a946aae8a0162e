# A drain shrank the controller group around a down voter

**Found by.** An independent tester (a model), in the area of known bugs. `node-health.md` had it.

**Symptom.** With one of five nodes down and one drained, the controller had four voters, the down one included. The reboot of a third left
no leader.

**Cause.** The last step of a drain counted the nodes that stay, and not whether they run.

**Fix.** The rule of [the stranded joint configuration](drain-with-down-voter-strands-joint.md). An internal group drops its down voter
first and then the drained one, provided that three live voters remain. Waiting for the down node instead would have stopped the rebuild
runbook in a cluster of five.

**Cost.** Internal groups can have three voters until nodes return. With fewer live ones, the drain waits and `status` says why.

**Test.** `TestInternalGroupDropsADownVoterBeforeTheDrainedOne` failed without the fix, at the first unsafe move.
