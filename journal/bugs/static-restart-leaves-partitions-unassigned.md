# A static restart stopped a cooperative rebalance halfway

Found by an independent tester (a model). A member restarted while it revoked three partitions, which then had no owner.

**Cause.** The revoking member starts the second round, and its successor owned nothing and kept the generation.

**Fix.** A static restart rebalances if the predecessor's subscription lists an owned partition that its assignment lacks.

**Cost.** One rebalance for such a restart.

**Test.** `TestStaticRestartDuringACooperativeRevocationRebalances` fails with the fix disabled. The tester's reproduction held in
3 of 3 runs.
