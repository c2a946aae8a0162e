# Backups from a time with one or two voters

A quorum of all voters needs no proof of a current disk, because one of them remembers. That fails if the backup also
brings back a smaller configuration. A replica restored from its time as the only voter elected itself beside the real
leader of five. The simulator had shown this, and its fault model had then excluded the case. But every controller group
starts with one voter, so an early image of the founder is an ordinary thing to have.

## Options

| Option | Outcome |
| --- | --- |
| Never elect without a proof | A single node would need an operator after each reboot. |
| Confirm the view once per process, before small replicas open | The earlier rule for re-created sole voters. It misses one case: A lags in the joint configuration from {A} to {B} and never restarts, B's group grows, and B is restored. A's confirmation is older than B's restore. |
| The restored voter abstains | It must still vote for a newer candidate after a reboot of all, so vote requests would need their configuration. |
| The candidate asks for a confirmation once it has the votes | Chosen. The result is kept per set of `BootID`s, so any restart of a voter needs a new one. |

Only the last was built. The others were rejected by reasoning.

A data group asks the controller, whose linearizable view is exact. I did not extend this to three voters, where two old
disks and a third voter that has missed everything since could do the same. Every group of three would then need the
controller after a power failure.

The controller group can only survey other nodes. A founder often has no `--join`, so the survey also waits 2 s for the real
leader, which redials its members at least once a second.

A silent `--join` address is either a dead entry of a real single-node cluster or the rest of a larger one. Waiting forever
is safe for the second and makes the first need an operator. `--join` may list dead nodes, so the wait ends after 20 s with a
warning. It counts steps and not clock time, because a pause of the process would otherwise use it up.

## Checks

The simulator now starts a tenth of its clusters with one node, creates a fifth of its topics with one or two replicas, and
keeps images from those times. It repairs all faults when a restored controller has been without news for 5 s, which is the
assumption in [docs/guarantees.md](../docs/guarantees.md#backups-from-a-smaller-group).
[simulator.md](simulator.md#backups-of-small-groups-and-unjoined-nodes) has the mutations.
