# Two hung reads blocked all direct reads

**Found by** an independent tester (a model), by reading. It was not reproduced on a real disk.

**Cause.** A node runs two direct reads at a time, and a read that hung kept its permit. The node reported a stall, but large reads of intact files
waited forever.

**Fix.** A read that has waited for 10 s takes over a permit.

**Cost.** One timer per direct read, and more than two concurrent reads on a disk that slow.

**Test.** `TestHungDirectReadsDelayOnlyTheNextRead` covers the semaphore alone.
