# A consumer group shard refused commits at 74%, and nothing warned

**Found by** an independent tester (a model) of clients. Eight of 40 users filled a shard evenly. From 10.4 MiB their new groups got
INVALID_COMMIT_OFFSET_SIZE, while `status` had no warning and the usage ratio was 0.74, below its alert.

**Cause.** The fix of [few-users-fill-shard](few-users-fill-shard.md) added a limit of 10 MiB plus the claimed guarantees.
The warning and the metric each still compared with 14 MiB.

**Fix.** Both use one ratio, whose denominator is 10 MiB once a user owns a group in the shard. The exact limit depends on the number
of users, which only a request carries, so the ratio uses its lower bound.

**Cost.** Such a shard warns from 8 MiB instead of 11.2 MiB, and its ratio can exceed 1.

**Test.** `TestShardWarnsBeforeItRefusesUsersWithinTheirShares` gets no warning at 9 MiB with the former denominator. The tester's
reproduction held in 1 of 1 runs, with a ratio of 1.03.
