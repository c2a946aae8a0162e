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

A [copy of a data directory](../docs/runbooks/backup.md#copies-without-a-fork) gives one replica two processes. So a recovery entry also names the `LineageID` of the process that
it recovers, and supersedes all other lineages of that replica as soon as it is appended.

| Rule | Reason |
| --- | --- |
| A candidate or leader counts a superseded process as flagged. | The entry commits on a quorum without it, so every later leader has the entry. |
| An entry names only a process that has reported its flag. A replica sends no vote or acknowledgement while a change of its flag is not synced. | The new lineage must not count before the entry commits. |
| A replica whose own log supersedes it sets its flag, and ignores a delayed end of recovery. | It can then recover like an old disk. |

After `recover trust-disk`, a replica is exempt until a leader has appended its entry.

## Details: Lineages

A *lineage* is a sequence of processes of one node in which each start had the [proof of a current disk](../docs/troubleshooting.md#disks).
Any other start draws a random `LineageID`, so a copy never has that of its original. Each group
[counts only the lineage of a replica's last recovery](../docs/consensus.md#lineages). That protects the records whatever the timing. The rules
on this page, in `internal/core/control/lineage`, choose the process that remains.

## Details: Choosing the process

1. A peer keeps its link to a node until that is reset or silent. It refuses other lineages meanwhile, and names the linked address.
2. A new lineage probes such addresses, and the one that its view has for it. The probe reveals nothing about the sender.
3. If a process of the same node answers and takes precedence, the prober is refused. The answering process never is.
4. A new lineage is *pending* until the controller's heartbeat reaches it. It then stores a rank above the view version.
5. In cluster version 2, the controller then commits it in the node's row, which keeps the last four. Peers refuse earlier lineages from then on.

Precedence goes to the higher rank, then to a lineage that is not pending, then to the process at the stored address. A pending lineage
has the rank of its parent. The committed lineage yields only to another committed one. One that has had no commit for 25 s yields to the committed one, if that
has controller contact or a sole replica that it lacks.
Appends, reads and recoveries wait for no commit, and a process restart needs none.

A peer's statement counts only if the peer belongs to the node's own history. It must have the lineage that the node's view lists for it,
which no node of a copied cluster has. A node also probes the address that another peer names, if that peer has not moved, or the node is pending and has.

## Details: Separating histories

A pending node on a new peer address may be part of a copied cluster. It accepts no peer until it has probed its former address, which
takes 0.4 to 1.9 s. It also ignores the addresses in its view, for peers and for clients, until one of these happens:

- It meets a member at that member's stored address.
- Its view has its own new address. A controller leader that has moved replaces or erases all other addresses in the same command.
- It has met no member for 2 s, and its `--join` list is empty, or is unchanged apart from its own address. A list that leads both to
  the node itself and elsewhere is current, and excludes this fallback.

In cluster version 2, a handshake also carries a lineage commit from each side's view. A node refuses a peer whose commit its own view has
passed without, or has not reached although the controller's heartbeats arrive. So two histories stay apart even if one dials the other.

A node also ignores a refused peer's statement that it is retired, so `recover apply` in a drill stops no production node. The exception is
a peer at its stored address, while no other process of that node is linked. With a later history, that is a rebooted survivor of a [disaster recovery](../docs/control-plane.md#disaster-recovery).

A node remembers the last process of each controller voter. It holds a moved process with an older disk for 3 s, and refuses such
processes while they are a majority.
