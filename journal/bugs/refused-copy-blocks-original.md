# A refused copy kept its original from opening connections

**Found by** the simulator, as the first of [two stalls](simulated-recovery-stalls.md), and traced by code review (a model).

**Symptom.** After a copy ran beside its original, a peer kept refusing the original's catch-up as a possible copy. The controller's leader stayed recovering.

**Cause.** A node remembers the last process of each controller voter, and holds an older disk on another address for 3 s. A copy that the transport
refused as a duplicate still replaced that record. The linked original then looked like an old copy, unless its lineage was committed, and each dial of the
copy restarted its hold. Separately, an old copy that had passed the hold was held again after 10 s without a handshake.

**Fix.** A duplicate of a linked process replaces no record, and a process passes the hold once. Old copies still count toward a copied majority.

**Cost.** None.

**Tests.** `TestRefusedCopyDoesNotMakeItsOriginalAnOldCopy` and `TestAcceptedOldCopyIsNotHeldAgain`. Without the fix both get the refusal. With a
handshake every second, 60 of 60 and 3 of 60 were refused. The failed seed cannot be replayed, so only the symptom connects it to this cause.
