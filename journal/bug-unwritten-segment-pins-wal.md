# A catch-up takes the last byte, and the WAL does not shrink (open)

**Found by** an independent tester (a model) of recent fixes. One of three nodes had 60 MB free and 120 MB of WAL, and missed 40 MB of appends.
In 4 of 4 runs its disk filled up and it stayed behind. With 25 MB more it caught up, and then freed 160 MB.

**Cause.** Inferred, not traced: a replica whose segment cannot be written has a deferred checkpoint, whose pin keeps all later WAL files.

**Fix.** None was tried.

**Test.** `TestNodeReleasesWALSpaceToCatchUp` is an expected failure.
