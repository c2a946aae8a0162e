# The directory of a retired replica stayed forever

**Found by.** The simulator, with seed 29000336 at f1363e6.

**Symptom.** A node logged `file already exists` every 10 s, and kept the directory of a retired replica in `replicas/`.

**Cause.** A replica that has lost its checkpoint is moved to `replicas.orphaned/`. After a power loss around that move, its directory existed in both, so each later rename failed.

**Fix.** The move uses the first free name, with a numeric suffix.

**Cost.** None.

**Failed attempts.** None.

**Test.** `TestOrphanedFilesAreKeptBesideEarlierOnesOfTheSameReplica` fails with that error without the fix.
