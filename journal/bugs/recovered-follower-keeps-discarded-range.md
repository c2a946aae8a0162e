# After a recovery, a follower kept a range that it had discarded

**Found by** an independent tester (a model) of the storage fixes.

**Symptom.** One of two survivors had [discarded records](survivor-lists-discarded-segments.md) for a trim that the other, which led, lacked.
It counted as healthy without 988 records. `verify` missed those, and a bit flip in a new record. At its next leadership it trimmed them everywhere.

**Cause.** Only a leader acted on a tombstone. A follower kept it, and took every read error in that segment for a deletion.

**Fix.** A follower that has applied all that a leader has committed, and still lists discarded records, cancels the discard: after 0.5 s, or when it
starts to lead. So does a new leader that has applied an append of its generation. The segments then count as damaged. The follower removes the tombstone
as soon as it has caught up, so that a restart keeps the cancellation.

**Cost.** The follower copies the range again. If the only replica that has it is lost first, the range stays damaged until a trim or retention passes it.

**Still open.** A follower that crashes between its leader's first commit and that removal, replays no append of the new generation, and leads
before it follows, trims the range. Its deletion had been committed before the disaster, and the result is that of a recovery in which it leads first.
It has no record of whether the earlier leader had the range, and without the trim a range that every survivor has discarded would stay damaged.
`TestFollowerThatCrashesDuringTheRecoveryTrimsNoRetainedRecord` is the expected failure.

**Rejected.** A recovery could omit such a survivor, but it would then delete the only other copy of the retained records.

**Tests.** Without the fix, `TestFollowerRepairsDiscardedSegmentsThatARecoveryRetains` times out, and
`TestFollowerThatLeadsBeforeItsRepairTrimsNoRetainedRecord` and `TestFollowerThatRestartsBeforeItsRepairTrimsNoRetainedRecord` find 5 records trimmed.
`TestFollowerThatRestartsBeforeTheFirstAppendTrimsNoRetainedRecord` fails if only the repair removes the tombstone.
