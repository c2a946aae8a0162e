# A drill took over production through one join address (partly open)

**Found by** an independent tester (a model) of the recorded limits; the manual had it.

**Symptom.** Copies of two of three nodes named the third in `--join`. While the originals were down, it joined the copies, and the originals were
refused.

**Cause.** A copy looks like its original after a reboot onto a new address.

**Fix.** A handshake describes the disk on which a process started. A node that has met a later process of a controller voter thus recognizes an old
copy. It holds one for 3 s, and refuses such copies while they are a majority. Its restart is the operator's consent to such a restore.

**Cost.** A controller voter that is restored on a new address links 3 s later.

**What remains.** Snapshots whose originals have not restarted since, and copies that start over 3 s apart, still pass as reboots or single restores.
A snapshot of an idle node equals its original, which must restart on a new address by itself. Binding a directory to its machine would break that,
and was rejected by reasoning. `fork` excludes all these cases.
A confirmation for every controller majority that reboots onto new addresses was rejected too. Each node that kept running would refuse that majority until its own restart,
which turns an ordinary rescheduling of two machines into an outage.

**Test.** `TestProductionNodeJoinsOldCopiesOfAMajorityOnlyAfterItsRestart` finds two links without the fix.
`TestProductionNodeJoinsNoDrillOfSnapshots` is an expected failure. The tester's reproduction held in 3 of 3 runs.
