# A downgrade left a marker that proved a backup

**Found by** an independent tester (a model) who followed up leads.

**Symptom and cause.** A node was backed up, ran the first release, lost its disk and was restored. It counted as current, and 100 committed records
were lost. The first release uses only `/dev/shm`, so the marker in the newer default directory kept describing the moment of the backup.

**Fix.** In cluster version 1, a node has its only marker in the first release's directory. It moves when the version rises. A downgrade therefore
keeps its proof too.

**Cost.** In cluster version 1, a logout of a regular user while the node is stopped counts as a reboot. A marker that c7eabd0 left before a downgrade
is not recognized as outdated.

**Test.** `TestDowngradeLeavesNoMarkerThatProvesABackup`. Without the fix, the restored replica is not recovering. The tester's reproduction held in 3
of 3 runs.
