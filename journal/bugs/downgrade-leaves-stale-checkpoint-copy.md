# A downgrade left an outdated checkpoint copy

**Found by** code review (a model) of the [checkpoint copy](damaged-checkpoint-empties-sole-replica.md). No release had it.

**Symptom.** One node was upgraded from c7eabd0, downgraded, given 1,000 records and upgraded again. `checkpoints/` still had the bytes of
the first upgrade. A salvage would have offered that state, and a recovery from it would have overwritten the later records in the segments.

**Cause.** Earlier releases ignore the directory, so they neither update nor delete a copy.

**Fix.** A node writes copies only from cluster version 3, after which there is no downgrade. When it learns of that version, it checkpoints every sole
replica that has no copy. The fixture of version 3 has a copy and a `segment.ms`.

**Tombstones need no version.** Both releases ignore a `.discarded` file, and delete it with its directory. It states that earlier offsets were
deleted, which later appends cannot outdate. The same sequence with such a file, on c7eabd0 and on cb59ee5, read every record and passed `verify`.

**Cost.** Until `upgrade finalize`, a sole replica has only the checkpoint in its WAL.

**Tests.** `TestCheckpointIsNotCopiedBeforeVersion3` fails without the fix. `TestCheckpointIsCopiedOnceCopiesAreEnabled` covers the activation.
