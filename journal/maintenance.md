# Maintenance and concurrent scripts

## Problem

Patch scripts run beside each other and beside an autoscaler. `check-stop` followed by a stop is a race: two scripts both
pass the check and stop two voters of one group. Rebuild scripts have a second race. With 4 nodes and 3 replicas, two
removals leave 2 active nodes, so neither can finish, neither machine is rebuilt, and a removal cannot be canceled.

Both were found by reading the rules, not by a failing run. Nothing here was chosen by a measurement.

## Who decides

| Option | Outcome |
| --- | --- |
| A lock in the controller leader | Not built. It is lost with the term, while a proposal of the old leader can still commit. |
| One node in maintenance per cluster | Not built. It is safe against other maintenances only, not against dead or lagging voters, and makes 120 machines wait for each other. |
| The state machine counts quorums | Not built. It knows no health, so the command would have to carry the state of every replica. |
| The leader checks, and the state machine refuses if a group or node involved has changed since | Chosen. Every other operation already has this form. |

The command's base version is that of the view from before the health poll. With the view from after it, another node could
answer the poll, stop, and have its maintenance ended, and would count as healthy.

The status poll has only a count of healthy voters. A count cannot tell whether the lagging voter is the one to be stopped, so
the check has its own poll, which names replicas and asks only the members of the affected groups.

## A state or a field

The first design was a fourth node state. An autoscaler that drains a node in maintenance would then replace the state, and
release the reservation while the patch script is about to stop the node. It would also have lowered the count of active
nodes, which shrinks the internal groups. So maintenance is a field beside the state.

Of all moves, only one that shrinks a group can turn a granted maintenance into a lost quorum: 3 voters to 2, with one in
maintenance. Placement blocks that move.

## Impossible drains

| Option | Outcome |
| --- | --- |
| Refuse every drain and removal that lacks nodes | A dead node in a cluster without a spare could not be removed ahead of its replacement. |
| Accept, and make `--wait` fail after 5 s | Built first. The drain stayed in effect after the failure, and a replacement that needs minutes to boot turned a working script into a failing one. |
| Accept what can be undone or harms nothing, say at once what is missing, and refuse only the removal of a live node | Chosen. The state machine counts the nodes, so only one of two racing removals gets the last spare. |

## The rebuild script

`--node-id` makes a repeated removal harmless, but it exits with status 0, so the next line of a naive script erases the rebuilt
node. The runbook therefore writes a marker file between the erasure and the start.

## Leader transfers

In an evenly balanced cluster, one transfer makes two nodes differ by two leaders, which is the threshold at which placement
moves one back, possibly the same one. So a transferred leader is pinned, and placement moves another instead.

## Details: Maintenance

For a stop check, the controller leader asks the members of the node's groups which replicas are healthy. A maintenance is
proposed with the version of the view from before that poll. The state machine refuses it if one of those groups, or a node that
hosts one, has changed since. It likewise refuses a move that was planned before the maintenance of one of the group's voters.
So concurrent requests and plans are checked in commit order, whichever leader proposed them.

The expiry is a [cluster time](../docs/troubleshooting.md#clocks) in the node's row. The controller leader checks it once a second.
