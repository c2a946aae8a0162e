# A damaged WAL keeps the space that its recovery needs (open)

**Found by** an independent tester (a model) of recent fixes. One of three nodes had 125 MB free and 119 MB of WAL, missed 40 MB of appends, and
got a flipped bit late in its WAL. Its replicas stayed `recovering` in 4 of 4 runs. A single node had no controller in 3 of 3.

**Cause.** The [salvage moves entries](bug-wal-salvage-needs-space.md) only if their copy fails. If it just fits, all of `wal.damaged` stays until no replica
is recovering, and the catch-ups find no space. Deleting that directory cured it.

**Fix.** None was tried. One to try is to move the entries whenever a copy would leave the disk above its limit.

**Test.** `TestNodeReleasesWALSpaceToCatchUp` is an expected failure.
