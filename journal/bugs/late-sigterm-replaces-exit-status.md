# A SIGTERM during the exit replaced status 0

**Found by.** `TestDevResumesWithoutARemovedNode`, which failed once under the race detector.

**Symptom.** A removed node that was exiting ended by SIGTERM.

**Cause.** `main` removed its signal handler just before `os.Exit`.

**Fix.** The handler stays.

**Cost.** None.

**Test.** `TestSIGTERMDuringTheExitKeepsStatusZero` failed without the fix.
