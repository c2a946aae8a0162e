# `verify` passed deleted segments

**Found by** an independent tester (a model) of the operator's tools.

**Symptom and cause.** `verify` passed a replica whose segment files were deleted. It read them through cached descriptors.

**Fix.** Each use of a cached descriptor compares its inode with that of the path, and reports a difference as damage. That also covers the scrub,
writes and checkpoints. It replaces the closing of all descriptors of a log after damage.

**Cost.** Two `stat` calls per file operation.

**Test.** `TestCachedDescriptorDoesNotHideADeletedFile`. Without the fix, the read succeeds. The tester's reproduction held in 3 of 3 runs.
