# One damaged WAL bit emptied every replica

**Found by** an independent tester (a model) who reproduced known limits. `docs/storage.md` described the behavior.

**Symptom and cause.** A bit in a released frame made a partition of one replica unreadable, and `recover apply` deleted its intact segment. Replay
verified each file from its first byte, and any failure discarded the whole WAL.

**Fix.**
- Replay continues at the next salted header, and fails only for a gap in unreleased bytes.
- After such a gap, a salvage writes each replica's last intact checkpoint and the entries that provably follow it to a new WAL, in one frame. Entries
  connect across a gap only within one term, because the gap may have held a truncation.
- A sole voter that may have lost an entry does not campaign, since it would reuse offsets. `status` names `recover plan`, and the recovery keeps its
  records before the gap.

Correcting single bits by their CRC was rejected: in a frame of 1 MB, about 0.2% of other damage would pass for one.

**Cost.** A salvage needs disk space for the unapplied entries. A gap with entries also stops the idle sole voters of that node until `recover apply`.
Records after a lost entry are lost with it. [A lost checkpoint](damaged-checkpoint-empties-sole-replica.md) is still open.

**Tests.** `TestDamageToReleasedOrUnusedWALBytesCostsNothing` finds a recovering replica if replay refuses any damage. Without the salvage,
`TestDamagedFrameTruncatesOnlyTheLogThatItBelongsTo` finds no entries, and `TestSoleReplicaThatLostAnEntryWaitsForARecoveryAndKeepsEarlierRecords`
gets `restart_empty`. The tester's reproduction held in 3 of 3 runs. So did its variant with a replayed frame.
