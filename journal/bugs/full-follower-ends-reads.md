# An exhausted follower cannot complete a quorum (open)

**Found by** an independent tester (a model) of storage.

**Symptom.** One voter of three is at 98.5% of its disk while 30 MB are appended, and then the leader crashes. Reads and trims time out.

**Cause.** The next leader must commit an entry of its term before it serves, so the exhausted voter must store the gap first. In the reproduction
that is 30 MB, and the disk has about 15 MB. A trim is an entry too.

**Tried.**
- Giving the copy all free space, instead of half, does not fit that gap either: the expected failure remains.
- Sending records to an exhausted follower leaves the expected failure, and fails `TestFullFollowerNeitherStopsItsGroupNorRunsOutOfSpace`.
- Refusing appends while a voter is exhausted lets one full disk stop a partition. It fails that test, `TestFullLeaderHandsOverUntilItHasSpace` and
  `TestFullNodesCanBeDrained`.

**Considered, and not built.**
- A vote on a log without its records would count a copy that does not exist, and that voter could become the leader.
- A new leader could serve reads without a commit if it knows its whole earlier log to be committed. A crash under load leaves entries whose outcome
  it cannot know, and trims would still wait.
- Rebuilding the replica elsewhere needs a fourth node. It would shorten the exposure in larger clusters.

Freeing space on that disk, or the return of the third voter, ends the outage.

**Test.** `TestExhaustedFollowerThatIsBehindCompletesAQuorum` is an expected failure. The tester's reproduction showed the bug in 3 of 3 runs.
