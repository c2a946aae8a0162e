# A damaged WAL kept the space that its recovery needed

**Found by** an independent tester (a model) of recent fixes. One of three nodes had 125 MB free and 119 MB of WAL, missed 40 MB of appends, and
got a flipped bit late in its WAL. Its replicas stayed `recovering` in 4 of 4 runs. A single node had no controller in 3 of 3.

**Cause.** The [salvage moved entries](wal-salvage-needs-space.md) only if their copy failed. If it just fitted, all of `wal.damaged` stayed until no replica
was recovering, and the catch-ups found no space. After early damage, most of the WAL stayed there in either case.

**Fix.** The salvage moves the entries whenever their copy would take over half of the free space and more than a WAL file. A full node deletes the damaged
records once each recovering replica follows a leader, which has the committed entries. It keeps the list of truncated logs.

**Cost.** If the other voters are then lost too, the entries after the damage cannot be extracted by hand. No command reads them.

**Test.** `TestNodeReleasesWALSpaceToCatchUp`, with late and early damage. The first was the expected failure. The tester's reproduction held with each.
