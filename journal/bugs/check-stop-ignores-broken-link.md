# The stop check ignored a broken link

**Found by.** An independent tester (a model), in the area of the operator's tools.

**Symptom.** It approved stopping the only node that connected two voters, and appends failed.

**Cause.** It counted the voters that the present leader reaches.

**Fix.** Some remaining voter must have working links to a remaining quorum.

**Cost.** Patching waits for the link.

**Test.** `TestStopCheckNeedsAQuorumWhoseVotersReachEachOther` failed without the fix: the check had no blocker.
