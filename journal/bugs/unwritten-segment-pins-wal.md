# A catch-up takes the last byte, and the WAL does not shrink (partly open)

**Found by** an independent tester (a model) of recent fixes. One of three nodes had 60 MB free and 120 MB of WAL, and missed 40 MB of appends.
In 4 of 4 runs its disk filled up and it stayed behind. With 25 MB more it caught up, and then freed 160 MB.

**Cause.** A checkpoint first writes the replica's segments. Without space it is deferred, and its pin keeps all later WAL files. Nothing made the WAL
shrink before that.

**Fix.** Free space bounds the WAL: a replica is checkpointed when it holds back more than that, and spare files beyond it are unlinked.
If the oldest pin is deferred all the same, the WAL gives up the unused space in its files.

**Cost.** More checkpoints and less recycling below 512 MiB of free space, which was not measured. Another program can take the space that the WAL gives up,
which leaves it 512 KiB and the reserve.

**A burst after a restart** still blocked the WAL, and so all checkpoints. One test case passed only with its own seed, of ten. Two further rules fix that, and neither does alone:

| Rule | Failed runs of the three affected cases |
| --- | --- |
| Neither | 19 of 30 |
| A follower drops entries above 4 KiB while its unwritten ones would exceed half of the free space | 2 of 18 |
| The WAL is over its budget while its oldest pin retains more than the free space | 8 of 24 |
| Both | 0 of 24, but 5 of 36 after unrelated changes of timing: the first rule used a measurement that preceded its own writes |
| Both, and the first counts all entries since the last measurement | 2 of 120 |

**Four further causes** showed on 100 to 500 seeds per case. Each row adds to the one above.

| Rule | Cause | Failed runs |
| --- | --- | --- |
| None | | 11 of 500 |
| A deferred checkpoint is judged by the files that it would free | A large frame leaves a file oversized or almost empty, so 1.5 MB of appends held 3 MB | 3 of 500 |
| A follower's entries count for 1 s, also across a measurement | The measurement preceded their writes | 1 of 1,200 |
| Pins leave full files that exceed the free space | As the first | 2 of 2,500 |
| An exhausted disk below 99% gives up its preallocation | Two idle files kept the catch-up paused | 0 of 2,500 |

**Still open.** If another program fills the disk, the unwritten records may exceed the WAL's unused space.

| Rejected by reasoning | Reason |
| --- | --- |
| A checkpoint of only the written records | Its base record copies the others, which takes the same space. |
| Punch holes in unneeded WAL records | A frame has one checksum for the records of all replicas. |

**Test.** `TestNodeReleasesWALSpaceToCatchUp`. Without the fix the node stays behind. The open case is an expected failure.
The tester's reproduction held.
