# A restore ignored the archive of a node that was removed during the backup

**Found by** code review (a model) of [restore-deletes-only-log](restore-deletes-only-log.md).

**Symptom.** A sole replica's node and its successor were copied, the former was removed, and a third node was copied. After the restore, `recover apply`
restarted the partition empty, although the removed node's archive had its log.

**Cause.** The newest view retires that node, so the other copies refused it and the fork did not survey it.

**Fix.** No retirement is final until the fork has a controller. Each copy reports the nodes of its stored view that the newest one retires. If the members lack a
complete log of some group, the fork waits for those nodes and counts their logs. A node whose log is kept returns in state `removing`, with a free broker ID.
`recover plan` of a waiting fork lists the logs that the fork will keep. It had announced their loss.

**Cost.** In that case, a fork without the removed node's archive needs `recover apply` before it has a controller. A survey of a fork starts again after each newer view.

**Limit.** The fork does not wait for a node that no other copy's view lists.

**Tests.** Without the fix, the partition stays leaderless in `TestForkKeepsTheOnlyLogOnANodeThatWasRemovedDuringTheBackup`, and is empty in
`TestForkKeepsTheOnlyLogOnANodeThatWasRebuiltDuringTheBackup`. `TestForkWaitsForARemovedNodeUntilTheOperatorAcceptsTheLoss` and
`TestForkNeedsNoRemovedNodeIfTheMembersHaveAllRecords` cover a missing archive.
On real processes, a restore of archives from 8346090 had 750 of 1,000 records without the fix. It had all with it, also after a rebuild and with a late start of the removed node.
