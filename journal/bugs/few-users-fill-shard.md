# A few users could fill an offset shard

Known from `user-shares.md`. Each user could take half of what was left and 2 MiB more for members, so a few left nothing for the
next.

**Fix.** From cluster version 3, 2 MiB of each shard are divided equally between the cluster's users, and nobody can take
another's unused part. The request carries the number of users, so all replicas compute the same.

**Cost.** Beyond their guaranteed parts, the users together get 10 MiB of a shard for offsets instead of 14. One user still gets 7
MiB.

**Test.** `TestNoUsersCanTakeTheGuaranteedShareOfAnother` fails with the old rule. I did not run this on real processes.
