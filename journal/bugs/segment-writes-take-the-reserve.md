# Segment writes took the reserve

**Found by** an independent tester (a model) of storage.

**Symptom and cause.** On a disk without space, deleting a topic freed nothing. An earlier save had released the reserve, repeated segment writes took
it, and it returned only below 98%.

**Fix.** The reserve takes back all free space after a save, and every second. Until it is whole, no segment grows and no WAL file is preallocated. A
deferred checkpoint still unlinks expired segments.

**Cost.** Segment writes resume up to 1 s after space returns. Another program can still take the space while it is released.

**Test.** `TestFilesOfMachinesLeaveTheReserveToTheView` fails if segments use the plain file system. The tester's reproduction held in 3 of 3 runs.
