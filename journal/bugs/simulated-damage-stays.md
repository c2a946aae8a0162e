# The simulator demanded the repair of a deleted batch

**Found by** simulator seed 27011725 at 01b08bd, the only failure among 1,821 new seeds. A bit in a follower's segment flipped at 28 s. At 150 s, after
a minute without faults, it was still there, and the node had logged no damage. No check reported a wrong read.

**Cause.** The check was wrong. A trace of that seed shows the flipped byte at position 148,062, and the block of the start offset, 354, at 317,918.
Eight later reads of the file each found the damage and returned zeros for the deleted blocks, as designed. Nobody reads those blocks, and
a peer may have freed them, so they are not repaired.

**Fix.** The `convergence` check accepts a damaged byte under two conditions. The simulator's own model of the records places it in a batch
that ends at or before the committed start offset, and the replica reports that its reads omit it. All other damage must be repaired, as before.
With this check, the seed passes at 01b08bd.

**Cost.** None. The system is unchanged.

**Test.** `TestDamageIsAcceptedOnlyInADeletedBatchThatReadsOmit` flips the last deleted byte, which the former check rejects. The check must
still reject the file header, the first retained byte, a byte that only the replica has deleted, and damage that no read has found.
