# Consumers could not join their groups in a shard that was 90% full

**Found by.** An independent tester (a model), in the area clients.

**Symptom.** In a secured cluster with 40 users, an admin's groups took 12.6 MiB of a shard. Every JoinGroup for another user's existing
group of 101 KB got GROUP_MAX_SIZE_REACHED. Version 2 accepted it.

**Cause.** The fix in few-users-fill-shard.md let members grow only while the whole shard was below 14 MiB less the unclaimed
guaranteed parts. Admins, and users before version 3, can fill a shard beyond that.

**Fix.** A shard sums the members of the groups that users own. These may always take 2 MiB together. What they use of that reserve is
no longer withheld from guaranteed parts, so members displace none. Only requests of version 3 apply differently.

**Cost.** None measured. The sum is derived, so the snapshot format is unchanged.

**Test.** `TestMembersKeepTheirReserveInAShardThatAnAdminFilled`. Without the fix, members get 66,304 bytes of a shard of 12 MiB, and
none from 13 MiB.
