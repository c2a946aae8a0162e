# A closed log pipe killed nodes

**Found by.** An independent tester (a model), in the area of other systems' bug reports.

**Symptom.** Once the log readers had gone, one node's restart made the others log, and all died of SIGPIPE.

**Cause.** The Go runtime ends a process on EPIPE from standard error, unless the signal is ignored.

**Fix.** `serve` ignores SIGPIPE and SIGHUP. systemd would have counted both as clean exits.

**Cost.** A node that was started in a terminal outlives it.

**Test.** `TestNodeServesAndExitsWhileItsLogIsClosedOrFull/closed` failed without the fix: `init` reached no node.
