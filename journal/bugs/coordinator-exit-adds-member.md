# A coordinator exit left a member without a client

Found by an independent tester (a model) of consumer groups. After a SIGTERM during a first JoinGroup below version 4, two clients
were three members.

**Cause.** Such a client learns its member ID only from a successful response, so it joined again as another member.

**Fix.** The node withdraws a join whose ID it cannot deliver. My first version passed its test and failed the reproduction: a
join waits for 2 s, and the shutdown closes connections after 1 s. The wait now ends 250 ms into the shutdown. After a crash, the
shard's new leader replaces a waiting new member that has not repeated its join, when one with the same client ID, host and
protocols arrives.

**Cost.** An identical consumer on the same host may have to join again after an election. If a node crashes that does not lead
the shard, the extra member still stays until its session ends.

**Tests.** `TestShutdownRemovesAMemberWhoseClientLacksItsID` and `TestNewMemberReplacesItsJoinThatACrashInterrupted` fail with the
fix disabled. The tester's reproduction held in 3 of 3 runs.
