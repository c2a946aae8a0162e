# What the runbooks wait for

## Problem

The rebuild script ended each host with `status --wait-healthy`. One dead node of 120 thus stopped every campaign until its replicas
were rebuilt, at least 5 minutes later. The patch, restart, upgrade and scale-out scripts ended with the same kind of wait.

## Options

| Option | Consequence |
| --- | --- |
| Only `node wait` | Safe, because a removal never lowers a voter count and `node maintenance` checks quorums. But a script would erase host after host while none of the rebuilt ones can copy data. |
| Read `/v1/local/replicas` of the node | The script must reach that node's admin address, and sees neither planned moves nor a follower's lag. |
| Combine the move list with the leaders' view of the node's replicas (chosen) | It needs one more field in the stop check. An older controller omits it, and the next `node maintenance` then does the waiting. |

## The plan file

The script stored all node IDs in one file at its first run, and so ignored a later `HOSTS`. One file per host would have fixed that.
But the stored ID had a hazard of its own, found by reading: if someone else rebuilds the host before the script reaches it, the removal
of the retired ID succeeds, and the script erases a live member. The marker file already precedes the start of the new node,
so the script now removes whichever node has the name, and stores no ID.

## Confirmations

`topic alter` needs `--yes` only where the result tolerates no failure. Requiring it from 5 to 3 replicas, or for a shorter retention,
would have broken documented scripts that already say what they delete.

## Back-to-back rebuilds

An empty node now receives the next drain of its zone directly, so waiting for its refill would copy each byte twice. The rebuild
script therefore waits only for each join, orders the hosts by zone, and waits until all have caught up at its end. This gives up the early
stop of the chosen option above: if rebuilt hosts cannot copy data, the drains continue onto the other nodes until those are too few or too full.

The simulator and the fault harness count full copies during such campaigns. To test the simulator's check, I let a leader promote
its learner at once. Of seeds 1 to 24, six then failed `campaign`, one failed `convergence`, and none failed `durability`.

Seed 8001148 failed at first through a fault of the scenario: it isolated one of a group's two voters for good and then
required the removal of the other. The isolation now ends once a step has taken 30 s, but only if a group has fewer than three voters.
