# A new node had no reserve

**Found by** an independent tester (a model) who reproduced known limits. The manual stated the delay.

**Symptom and cause.** Disks that filled 0.5 s after `init` lost their controller after 3,300 changes. The first periodic maintenance created the
reserve.

**Fix.** The start allocates it, and a node that has not joined waits until it can. The reserve is still finite.

**Cost.** A new node needs 2 MiB more to start.

**Test.** `TestNewNodeStartsOnlyWithItsReserve` finds no reserve without the fix. The tester's reproduction held in 3 of 3 runs. So did its variant
that restarts all nodes.
