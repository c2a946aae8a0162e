# A marker on a stalled disk paused the node

**Found by** a developer (a model), by reading. `docs/deployment.md` warned of it.

**Cause.** The event loop stored to a memory mapping, and a page fault waits for a stalled file system. On another goroutine it would still block the
garbage collector.

**Fix.** Only a marker on a tmpfs is mapped. Any other is written with `pwrite` on a queue before the commit is reported, so a hang there is an
ordinary disk stall.

**Cost.** One queue hop and one system call per WAL commit, if `--runtime-dir` is not on a tmpfs; not measured.

**Test.** `TestMarkerOnADiskIsWrittenOffTheLoopBeforeTheAcknowledgement` fails if the loop writes the marker. No real file system was frozen.
