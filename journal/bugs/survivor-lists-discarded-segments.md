# A survivor listed segments that it had discarded

**Found by** an independent tester (a model) who followed up leads.

**Symptom and cause.** An exhausted replica unlinked expired segments for a catch-up, and then became the survivor of a recovery. It listed records
that it could neither serve nor copy, because the recovery had lost the entry that deletes them. Without a recovery, a leader applies that entry
before it serves.

**Fix.** An empty tombstone file records the discarded offset first. A leader whose start offset is below it proposes that offset.

**Failed attempt.** Raising the start offset locally passed the reproduction, but 5 of 500 simulator seeds then found a state that differed from the
committed one.

**Cost.** One file creation and directory sync per discard. `recover plan` does not show the discarded range, whose deletion had been committed.

**Test.** `TestSurvivorListsNoSegmentThatItDiscardedForACatchUp`. Without the proposal, the cluster never becomes balanced. The tester's reproduction
held in 3 of 3 runs.
