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
