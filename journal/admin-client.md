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
