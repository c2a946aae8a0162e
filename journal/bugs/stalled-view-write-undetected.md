# A hung save of the view was no stall

**Found by** an independent tester (a model) of the core.

**Symptom and cause.** A node with an idle WAL and a frozen volume stayed healthy, and its new partitions had no leader. A new replica needs a durable
view before its first WAL write, and nothing timed that save.

**Fix.** A save of the view or identity stalls after 2 s while the WAL completes no commit, and after 10 s otherwise.

**Cost.** None.

**Test.** `TestHungSaveOfTheViewIsAStallWhileTheWALIsIdle` measures no stall without the fix. The tester's reproduction held in 3 of 3 runs.
