# Turning copies into a separate cluster

Copies of all data directories have the cluster ID, node IDs and addresses of production. The lineage rules make them refuse to run beside their
originals, so a drill needs a way to make them another cluster. It must work offline, on one machine at a time.

## The new ID

| Option | Verdict |
| --- | --- |
| The operator supplies 32 random digits | Rejected: copies of two different clusters would mix if they got the same digits. |
| A hash of the current ID and a label | Rejected: a second run would hash again, so the label would have to be stored, and a misspelled one could not be corrected. |
| Replace one half of the ID with a hash of the label and the other half | Chosen. It is idempotent without stored state, and a node recognizes an inherited view by the shared half. The command replaces one file. |

Password salts derive from the cluster ID, and the passwords are not stored. So the view keeps the first ID for them.

## The controller

The first design kept the controller's log and committed one operation that erased the addresses. That is wrong for copies of different
moments. With more than five nodes, one can be copied later than all controller voters. It then holds view versions and replica IDs that
the controller would issue again, for other groups.

| Option | Verdict |
| --- | --- |
| Delete the stored views, and recover them from the controller's log | Rejected: replicas that moved since would be deleted as unknown, and a backup without the controller's voters would be useless. |
| Refuse the newer node | Rejected: it discards the newest data. |
| Restart the controller from the newest view | Chosen. Disaster recovery already does that, skips the counters and asks each group for its voters. |

The cost is that a node stores most views up to 2 s late. It now also stores its view when it stops.

Two expectations were wrong:

- Copies taken during moves do not always start by themselves. In 1 of 4 seeds two partitions stayed without a leader: an earlier copy can list a voter that a later
  one has deleted. A fork does not restart such groups automatically, because all replicas of a group may be missing. With `recover apply`, 60 of 60 seeds
  kept every record.
- The first drill from the runbook never became healthy. A node is in maintenance while it is copied, so the newest view had a
  maintenance of two hours. A fork now ends all maintenances.

A node that joined during the backup seemed to hang. It had been retired, because no other copy's view listed it. 200 seeds of that case found two faults, and 500 pass without them:

- Two members took the newcomer's view while the controller started from an older one, and diverged for good. Only the founder's survey now fetches such a view.
- `recover apply` trusted two old disks as the majority of a joint configuration, and they overwrote entries that the outgoing voter had committed.
  Trusting that voter too would not help, since the two need no third vote. The group now restarts from the latest log.

## Copying a running node

`cp -a` of a single node under 5,000 appends a second took 0.5 to 3.9 s. All 22 copies started and passed `verify`, although one `cp` reported
errors. That suggested that such copies are valid, but they depend on the order and the speed of the copy. With `replicas/` copied
15 s before the WAL, as on a larger disk, a checkpoint fell in between, and none of 2,000 acknowledged records could be read. The runbook
therefore allows only stopped nodes and atomic snapshots.

## Details: Forks

[`fork`](../docs/cli.md#fork) replaces the first half of the `ClusterID` in a copy's identity file with a hash of the label and the second half, and deletes its
shutdown record. Handshakes then keep the two clusters apart.

1. A node whose stored view has another ID with the same second half removes all addresses, maintenances and controller replicas from that view, and raises it to
   cluster version 2. The view keeps the ID from `init`, from which password salts derive.
2. The copies find each other through `--join`. The node with the lowest ID waits until all members of the newest view answer, and logs the missing ones every 10 s.
3. It [restarts the controller](../docs/control-plane.md#disaster-recovery) from that view, and declares no node lost. Until then each copy keeps the replicas of its own view.

A node that was removed during the backup can connect until step 3. If the members lack a complete log of some group, step 2 also waits for each such node
that a copy's view lists. One whose log is kept becomes a member in state `removing`. It exits once its replicas have moved, and the others exit at once.
