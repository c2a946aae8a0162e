# A second rotation kept connections of the old secret open

**Found by** an independent tester (a model), in the fix of [the rotation](secret-rotation-loses-records.md).

**Symptom.** After two rotations in a row, such a connection lasted 19 s instead of at most 10 s.

**Cause.** Each change of the secret file restarted the timer of the check.

**Fix.** The timer runs on.

**Cost.** None.

**Test.** `TestChangesOfTheSecretsDoNotPostponeTheTrustCheck`. Without the fix, no check runs.
