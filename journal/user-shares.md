# Users' shares of the offset shards

The problem: one user with the role `read` could fill the shards, and the new groups of all users then failed.

| Option | Result |
| --- | --- |
| A number of groups per user | Two groups with large offset metadata fill a shard. |
| A fixed quarter of a shard | Four users fill it, and a cluster with one application loses three quarters of its capacity. |
| Half of what the other users leave | Chosen. The first user gets 7 MiB, the second 3.5 MiB, and some room remains for the next. It needs no setting. |

Charging a group to its creator would let a user fill the shard through the groups of others, and would leave groups from before
the upgrade without an owner. A group therefore counts for the last user who enlarged it.

A share shrinks when other users grow. Commits of existing offsets need no room, and members get 2 MiB beyond the share, so the
groups of a user at 7 MiB still rebalance after a second user has taken 3.5 MiB.

A full shard is a warning in `status` and does not make the cluster unhealthy, because one client could otherwise stop every
rebuild that waits for health.

The role `monitor` is stored as 4, because 1 to 3 are taken. Cluster version 1 orders roles by value and would grant it
everything, so the metadata refuses such a user until version 2.
