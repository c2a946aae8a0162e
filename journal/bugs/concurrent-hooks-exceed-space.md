# Two scale-in hooks counted the same disk space

**Found by.** An independent tester (a model), in the area of the operator's tools.

**Symptom.** Both dry runs passed, and neither irreversible removal could finish.

**Cause.** Only the dry run checked disk space, and it reserves nothing.

**Fix.** The controller runs the same preview for the removal of a running node, one removal at a time.

**Cost.** Such a removal is refused, or waits with `--wait`, while the other disks are too full.

**Test.** `TestConcurrentRemovalsDoNotCountTheSameDiskSpace` failed without the fix: both removals started.
