# A shard that only admins had filled refused a user without a warning

**Found by** code review (a model) of [the earlier fix](shard-refuses-without-warning.md). It was shown on the state machine, not on real nodes.

**Symptom.** Admins filled a shard to 10 MiB. A user's first commit, which exceeded its guaranteed part, was refused while `status` had no warning.

**Cause.** The usage ratio took the users' limit only once a user owned a group in that shard.

**Fix.** It does so once the cluster has a user other than an admin.

**Cost.** Such a shard warns from 8 MiB instead of 11.2 MiB.

**Test.** `TestShardThatOnlyAdminsFilledWarnsBeforeItRefusesAUser`. Without the fix, the warning is empty.
