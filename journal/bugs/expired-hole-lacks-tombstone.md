# A survivor listed records that it had freed for a lost trim

**Found by** code review (a model). It was reproduced in a simulated cluster, and not with real processes.

**Symptom.** A full follower applied a trim, [punched a hole](lowered-retention-frees-nothing.md), and crashed before its WAL had that entry. After a
recovery from it, the partition listed the records in the hole, whose reads fail as damaged. No replica could repair them.

**Cause.** Unlike [other early deletions](survivor-lists-discarded-segments.md), that hole left no tombstone.

**Fix.** A tombstone precedes every hole, and replaces that of the previous one. The checkpoint that has the trim deletes it.

**Cost.** A file creation and a directory sync per hole, and a directory listing per checkpoint whose start offset is inside a segment.

**Limit.** If the disk has no space for the empty file, the hole comes first, as for whole segments. A crash between the two leaves damage that a trim ends.

**Tests.** Without the fix, `TestSurvivorListsNoBlockThatItFreedForALostTrim` finds the start offset 0, and `TestHoleIsNoDamageAfterACrashHasLostItsTrim`
gets a corruption error. `TestHolesKeepOneTombstoneUntilACheckpointHasTheirTrim` and `TestFreeingDoesNotRecreateADeletedDirectory` cover the clean-up.
