# A simulated bit flip was never repaired (open)

**Found by** simulator seed 27011725 at 01b08bd, the only failure among 1,821 new seeds. A bit in a follower's segment flipped at 28 s. At 150 s, after
a minute without faults, it was still there, and the node had logged no damage. No check reported a wrong read.

**Cause.** Not traced. The run has three trims, so the byte may precede the partition's start, where it would harm nobody.

**Fix.** None was tried.

**Test.** None, because every change to the system shifts the seed. `churnlog-sim replay 27011725` shows it at that commit.
