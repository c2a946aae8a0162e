# Leads about recovery that led to no fix

All come from code review (a model).

**A replica that has discarded files for a catch-up becomes the leader.** Refuted by reading the code. An exhausted replica discards only segments
below the start offset of its source's applied state, so their deletion is committed. A replica that wins an election has that entry, and applies it
before it serves. Only a disaster recovery can lose the entry, and [that case is fixed](bugs/survivor-lists-discarded-segments.md).

**A topic of one replica is not created beside an outdated disk.** Reproduced, and [fixed](bugs/topic-creation-waits-for-restored-node.md).

**A dead `--join` address and an absent node block the recovery from an orderly reboot.** Reproduced in the simulator, with three controller voters and a partition
of four replicas. That is the [cost of a survey without a timeout](bugs/founder-image-elects-itself.md): the two silent peers could be the group's later voters.
`status` names `recover trust-disk`, which ends the wait. `TestTrustEndsTheWaitForAnAbsentNodeAndASilentJoinAddress` checks both.
