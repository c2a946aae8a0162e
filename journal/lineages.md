# Copies that run beside their original

A second process on a copy of a data directory recovered like an old disk, and then both counted for one replica. Peers swapped their
links between the two, so two majorities could share no process. Copies of a whole cluster dialed the addresses in their stored view, and
mixed their logs with production's. With the rules below disabled, 36 of the simulator's first 100 seeds fail, 3 of them in `durability` or `order`.

## Safety

| Option | Verdict |
| --- | --- |
| Peers keep the first link | Necessary, not sufficient. The original may be paused while the copy recovers. |
| The controller grants a lineage before a node may recover | It puts the controller on the data path after each reboot, and cannot protect the controller group. |
| Each peer stores the lineages that it has linked with | The followers that commit a recovery entry need no link to the copy, so a later majority may know nothing of it. |
| **The recovery entry names the lineage** | Chosen. Leader completeness carries it, and checkpoints already kept each member's last recovery. It costs 8 bytes per member, which earlier releases ignore. |

A superseded replica sets its flag and recovers again. Stopping it would let a copy that recovered one group and died take the node down.

Two races needed rules of their own. A replica reported its flag while the write that cleared it was in flight, so a second entry could name
a process that already counted. And the model found a delayed end of recovery that arrived after a checkpoint had superseded its entry.

## The winner

If a peer's refusal were final, two processes that each hold one link would both exit, and the delayed traffic of a dead predecessor
could stop a rebooted node. So a process yields only to the answer to its own probe, by an order in which no process ever falls.

## Drills

A recovered drill is a legitimate descendant of production's state, so no comparison of histories can tell a rebooting production node from a
copy that starts late. Only addresses can. A moved node without proof therefore trusts its `--join` list, and not its view.
One random token per cold start of the controller was considered, but it cannot tell a drill of the five voters from their reboot in a larger cluster.

| Wrong guess | Found by | Correction |
| --- | --- | --- |
| The leader only needs to erase the addresses that it does not know. | 5 of 400 seeds with a raised rate of copies and drills | It commits all addresses with its own, also those of nodes that are not live yet. |
| A lineage commit can change its row's version like any write. | A later seed: one address change became stale, and the others applied | It leaves the version alone. |
| A `--join` list with only the node itself says nothing. | A drill of real processes with one join address, whose original was down | The list must be that of the parent lineage, and a copy sends a hello to its list before it probes its original. |
| Only a peer with a known lineage may name a rival. | 1 of the 400 seeds: all nodes had rebooted, and the loser never exited | A pending node also believes a peer at its stored address. |
| The higher rank always wins. | 1 of 21,187 seeds: a copy had stored its rank and lost its commit, so it got no link and never exited | It yields once that request has expired. |
| Only an accepted peer may report a retirement. | 8 of 200 random disasters: a survivor had rebooted, and the lost nodes never stopped | A peer at its stored address may too. Any peer with a newer recovery would include a drill that a `--join` list names. |

The same runs exposed an older fault. A drained node lost its view, took an outdated one from a peer, and re-created its deleted controller
voter, empty. With one old disk and one stale node, that former configuration elected a second leader. The identity file now records the last
view that deleted a replica.

## Details: Lineages

A [copy of a data directory](../docs/copies.md) gives one replica two processes. So a recovery entry also names the `LineageID` of the process that
it recovers, and supersedes all other lineages of that replica as soon as it is appended.

| Rule | Reason |
| --- | --- |
| A candidate or leader counts a superseded process as flagged. | The entry commits on a quorum without it, so every later leader has the entry. |
| An entry names only a process that has reported its flag. A replica sends no vote or acknowledgement while a change of its flag is not synced. | The new lineage must not count before the entry commits. |
| A replica whose own log supersedes it sets its flag, and ignores a delayed end of recovery. | It can then recover like an old disk. |

After `recover trust-disk`, a replica is exempt until a leader has appended its entry.
