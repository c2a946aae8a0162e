# A pause extended retention by its whole length

**Found by** an independent tester (a model), in the fix of [late commits](record-expires-at-its-commit.md).

**Symptom.** The node of a sole replica was paused for 34 s right after an append. With a retention time of 40 s, the record stayed for 75 s.

**Cause.** The next periodic check took its own time for the time of the commit.

**Fix.** A replica records when it applied its last command, and the check uses that time.

**Cost.** One stored time per command.

**Test.** `TestPauseDoesNotExtendRetention`. Without the fix, the record stays for 37 s with a retention time of 20 s.
