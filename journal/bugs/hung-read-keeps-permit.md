# A hung read kept its permit while other reads finished

**Found by** code review (a model). It was reproduced on a simulated disk.

**Symptom.** Beside one hung direct read, a node ran one direct read at a time instead of two. No read failed.

**Cause.** A waiting read [took over a permit](hung-reads-block-direct-reads.md) only if none had been released for 10 s.

**Fix.** Each permit also expires after 10 s.

**Cost.** One more timer per direct read, timestamp lookup and index scan.

**Test.** `TestHungDirectReadKeepsNoPermitWhileTheOtherIsBusy`. Without the fix, two concurrent reads of 1 s take 2 s.
