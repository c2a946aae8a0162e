# A second WAL damage deleted the first damaged WAL

**Found by** code review (a model). It was reproduced on a simulated disk.

**Symptom.** A replica had kept two entries through a salvage. After a bit flip in the new WAL it had none, although `wal.damaged` had held them until that start.

**Cause.** A salvage writes all logs to one frame. The next one deleted `wal.damaged` to reuse its name, and with it the only intact copy of that frame's
content, and the list of truncated logs until it had been rewritten.

**Fix.** The directory becomes `wal.damaged.earlier-N`. A salvage, and its move, read all damaged WALs in order, as one WAL with a gap after each.
They are deleted together. The list is [outside them](removed-damaged-wal-resumes-sole-replica.md).

**Cost.** The disk space of each damaged WAL, while a replica is `recovering`.

**Tests.** `TestSecondSalvageKeepsTheEntriesOfTheFirstDamagedWAL`, with a power loss at each write, and `TestSalvageMoveReadsEarlierDamagedWALs`.
Without the fix, both find the entries missing.
