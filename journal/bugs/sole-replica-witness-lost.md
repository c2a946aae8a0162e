# A restored snapshot rolled back a sole replica without notice

**Found by** an independent tester (a model) of backups and restores. The last case was found by code review (a model).

**Symptom.** A node was restored from a snapshot that lacked 100 of 200 records of a partition with one replica. The cluster became healthy, reused
the offsets, and a consumer group skipped 100 new records.

**Cause.** Peers keep [one commit per node](copy-rolls-back-sole-replica.md) as the evidence. The node announced one that proved nothing:

- Of the groups that committed within the same 3 s it chose the one with the highest ID, whose commit could precede the snapshot.
- It kept the commit of a group that was since deleted or had gained replicas, and such a commit is ignored.
- A node with an outdated disk replaced the evidence when another group shrank to it, so its next restart served the old log.

**Fix.** The node announces the commit that it applied last among its current sole replicas. They share a WAL, so a disk that lacks any commit of
theirs lacks that one. It chooses again with the view in which that group leaves, and announces none while its disk is known to be outdated.

**Rejected by reasoning.** A WAL position needs no group, but an outdated node passes it by following other groups, and a damaged WAL lowers it.
A commit per group makes each announcement grow with the number of partitions.

**Cost.** One more announcement when that group leaves. No format changes.

**Tests.** The three tests `TestRestoredSoleReplicaWaits...`. Without the fix, the restored replica leads in each.
