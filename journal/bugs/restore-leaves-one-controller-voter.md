# A restore on disks over 85% left one controller voter

**Found by.** An independent tester (a model), in the area of the operator's tools.

**Symptom.** The restored cluster never became healthy, and one crash ended its controller.

**Cause.** The growth of an internal group obeyed the disk limit for partitions, although it has no files.

**Fix.** A required move of an internal group falls back on any disk that is not exhausted.

**Cost.** None.

**Test.** `TestControllerGroupGrowsOntoDisksThatTakeNoPartition` timed out without the fix.
