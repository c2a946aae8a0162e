# An unreadable sector prevented every start

**Found by** an independent tester (a model) of storage.

**Symptom and cause.** A read error in `view` or in unused WAL space ended each start, because only failed checksums counted as damage.

**Fix.** An unreadable document or marker is a damaged one. Replay rereads a failing file page by page, and lets the checksums decide. An unreadable
page where a further frame could be is not taken for a torn end: unless the marker or the shutdown record proves the end, the WAL is kept and
[salvaged](wal-bit-flip-empties-sole-replica.md).

**Cost.** None.

**Tests.** `TestUnreadableViewAndShutdownRecordAreTreatedAsAbsent` cannot open the store without the fix.
`TestDamageToReleasedOrUnusedWALBytesCostsNothing` and `TestUnreadableEndOfTheWALIsNotTakenForATornFrame` cover the WAL. The tester's reproduction
held in 3 of 3 runs.
