# `upgrade finalize` succeeded while every node ran an earlier release

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** The new package was installed, and no node was restarted. The new command printed "cluster version 1" and exited with status 0.

**Cause.** The nodes choose the highest version that any of them supports. The command never compared it with its own.

**Fix.** The command fails, and sends no change, unless some node supports its own highest version. It checks the result too.

**Cost.** Finalizing an earlier release needs that release's binary.

**Test.** `TestFinalizeIsRefusedWhileEveryNodeRunsAnEarlierRelease`. Without the fix, the exit status is 0. The tester's reproduction held in 3 of 3 runs.
