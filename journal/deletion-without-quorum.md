# Deleting a topic without its quorum

A deletion waits for a final entry in each partition, so that a majority which is cut off from the controller cannot acknowledge
appends under a name that a new topic has. A removal waits until no partition lists the node. With a partition's majority on dead
nodes that were being removed, each waited for the other, in either order of the commands.

| Retire the partition without the entry if | Objection |
| --- | --- |
| Its majority has been down for the dead-node timeout | That majority may be running, and no operator has given it up. |
| All its replicas are on dead, removing nodes | One live replica of three still blocks both commands. |
| Dead, removing nodes prevent a majority of the old or new voters | The first attempt. During a move, the other configuration may be in effect on active nodes that are cut off. |
| **The same, and all its other nodes are live** | A further dead node blocks the deletion until it returns or is removed too. |

A removing node counts as dead after 10 s, which is two report intervals. The dead-node timeout of 5 minutes would outlast the
command, and a new controller leader has not heard from any node at first.

The controller reports the partition as sealed, with the existing operation, so this also works in cluster version 1.

The remaining risk: removing nodes that are cut off from the controller but not from clients can acknowledge appends to the
deleted topic until they reach a member.
