# A repeated patch script waited for itself

**Found by.** An independent tester (a model), in the area of the operator's tools.

**Symptom.** After an interruption on the second host, the script waited for a maintenance of the first, which the stopped second one
prevented.

**Cause.** The loop always began with the first host.

**Fix.** The patch and upgrade scripts begin with the hosts that are stopped or in maintenance. Marker files would skip hosts in a later
campaign in the same directory.

**Cost.** Operators must copy the scripts again.

**Test.** `TestRunbookPatchScriptResumesWithTheHostThatItLeftStopped` reached its timeout of 2 minutes without the fix.
