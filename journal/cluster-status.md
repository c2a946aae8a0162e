# Cluster status

## Problem

A script kills, drains or starts a node, and at once waits for a healthy cluster before it touches the next one. If the
first answer comes from knowledge that predates the action, the script takes down a second replica of the same groups.

## Options

1. **Leaders push health, and status reads the controller's table.** A status costs nothing, but a silent machine looks live
   until the link's silence timeout of 1 to 1.2 s, which is when scripts ask. Every election and every restart also sends
   reports that nothing else needs, since placement uses only node liveness. Not built.
2. **Push, and flush all nodes before each answer.** Correct, but it needs the poll as well as the table, and an order between them.
   Not built.
3. **Poll.** The controller asks every node which groups it leads and how many of their voters are healthy, confirms its own
   leadership, and uses only those answers.

The poll was chosen. It costs one call per node and one row per group, and only while somebody asks. Requests share polls, at most
20 per second. After a silent failure the first status takes until the link times out, and then says that the node is down.

Fresh observations are not enough. Between a committed drain and its first move, and between two moves, every group is complete and
none is moving. So a status also computes a plan, off the event loop, and counts the planned moves as in progress.

Status cannot know about a process that has not joined yet. The common case is `init` followed at once by `status` and
`topic create`, so `init` waits for two join intervals (400 ms) before it returns.

## What waiting commands cost the leader

Each `--wait` asked for five statuses a second, and a rolling rebuild always has some waiting. A wait now follows the view of the
node that answers it. Only a status can end the wait, so a stale view can delay it by one refresh, but never end it early.

Measured on the controller leader of 48 local nodes on three busy cores, over three rounds of three concurrent `drain --wait`. Each cell has two runs.

| Version | CPU ms | Dials | Frames |
| --- | --- | --- | --- |
| Before | 870, 830 | 55, 60 | 6,160, 5,479 |
| Waits follow the view | 660, 610 | 73, 51 | 4,718, 4,268 |
| Before, on a later commit | 930, 780 | 44, 43 | 5,631, 4,942 |
| Also the list of moves and the drain's preview from reports | 640, 720 | 21, 25 | 3,448, 4,167 |

I expected the list of moves to cause the dials. With that change alone there were 84 and 64; they came from the preview.

In the simulator, with a status every 5 s, 10 rebuilds cost the leader 12,457 frames and 70 dials at 120 nodes, and 13,033 and 65 at 360.
When a tenth of the nodes leave and return, it has at most 30 links at 120 nodes and 43 at 360. Not measured on separate machines.

## Details: Status

For each status the controller leader polls all nodes, along the tree, for the groups that they lead, confirms its own leadership,
and computes a plan. Nothing from before the request is used as evidence of health. Concurrent requests share a poll, and
polls start at least 50 ms, 0.5 ms per node and 40 µs per group apart. If live nodes are missing, the poll is repeated up to twice, and each
repetition dials four of them. The poll skips delayed nodes. Above 32 nodes or 1,024 moves, a list of moves and the preview of a drain use the last reports instead of calls.

A command that waits for a drain, a join or a condition follows the view of the node that answers it. It asks for a status when that view says that the wait may be
over, and otherwise at each multiple of 1 s, or of 5 s above 32 nodes, so that all waiting commands share one poll.
