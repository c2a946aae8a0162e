# Where commands retry and wait

## Problem

Rebuild scripts run commands back to back while nodes start and exit. The node that a command talks to can be the one
that it removes, a response can be lost after the change committed, and a name can belong to a new node or topic by the
time of a retry.

## Options

- **Wait on the server**, in one long request. A plain HTTP client could then wait too, but the request ends with its
  node, so the client needs failover anyway, and progress needs a stream. Not built.
- **Poll from the client.** The server keeps no state and makes one attempt. Chosen. The cost is a delay of up to 200 ms at
  the end of a wait, and one status poll of all nodes per interval.

## What polling needs

- The client resolves a name to an ID once and retries with the ID. `client_test.go` drops the first response, rebuilds
  the node or topic under its name, and checks that the retry leaves the successor alone.
- `init` has no ID to retry with, so it never changes the node after choosing one.
- The client learns addresses from each status. A learned loopback address can belong to another cluster, for example
  behind an SSH tunnel, so later requests carry the cluster ID.
- The first version skipped the status when it was given `--node-id`, and so knew no other address if its only node
  exited before the first poll. It now always reads the status first.

## Nodes that have not joined yet

The cluster cannot tell a misspelled name from a node that started 50 ms ago. The same holds for a replica count above
the node count. Failing at once breaks scripts, and retrying until `--timeout` makes a typing error cost up to an hour.
The client retries these two refusals for 5 s. With six processes on loopback and 400 partitions of 5 replicas (one run),
`topic create` right after `init` took 0.3 s, and `node drain --wait` right after the node's start took 0.15 s.

`drain` also waits 2 s for a dead holder of the name to be replaced. `remove` does not: waiting would make it remove the
rebuilt node instead of the dead one.

## Details: Retries of commands

A command retries retryable errors until its timeout, and goes to the next address after each, or after 2 s without a
response. It also learns the other nodes' addresses, so `node remove --wait` can start through the node that it removes.
If a response is lost and another client may have reversed the change since, the command fails instead of [repeating](../docs/admin-api.md#retries) it.
A wait prints its progress, and on timeout what blocks it.

## Details: Voters of a stop check

`check-stop` and `maintenance` count a voter only if it answers, is caught up, and is not recovering, exiting or in maintenance. It is caught up
if it syncs, within 1 s, all that was committed before the check. A voter with a full disk does not count while its group accepts appends.
One of the counted voters must have working links to a quorum of them. A group that is moving needs a majority of both its old and its new voters. A group of one or two replicas never passes.

## Details: Limits of the admin API

| Limit | Value | Beyond it |
| --- | --- | --- |
| Time to receive 64 KiB of a response | 10 s | Connection closed. |
| Unsent responses of over 64 KiB | 64 MiB | A further one waits, and closes the connections that have taken over 1 s. |
| Concurrent requests that list or describe topics; replicas; one consumer group; all groups | 16; 8; 4; 1 | The request waits. |

A [full listener](../docs/deployment.md#open-files) also evicts connections that have waited for their client or their turn for 1 s.
