# Metadata without tombstones

## Delayed and duplicated commands

A command can commit long after it was planned, or twice. A repeated drain could undo an undrain, and a repeated
creation could restore a deleted topic. A table of request IDs would prevent both, but it grows or needs expiry. Requiring
an unchanged view would refuse almost every command while moves are being reported.

So a command carries the version from which it was planned, and each row the version of its last change. An operation is
refused only if its own row is newer. Deleted rows are covered by two integers: the last versions that deleted a node and
a topic. A join or creation that races with an unrelated deletion is therefore refused once and retried.

## Size

A group row is mostly IDs. In CBOR an ID takes 3 bytes up to 65,535 and 5 above, so a view would grow with its
counters. Group rows use fixed-width integers instead, at 169 bytes for five voters. With 20 nodes and 16 partitions the
view has 4,252 bytes after 100 rebuilds and 4,272 after 10,000.

## Copy-on-write

Rows and indexes are B-trees that share nodes between versions. Opening a move takes 13 µs with 400 groups and 14 µs with
10,000. Decoding a whole view rebuilds the indexes and takes 127 ms with 10,000 groups; it has not been optimized.

## Broker IDs

A replacement takes the broker ID of the incarnation that it replaces. That incarnation may still return and lead a group,
so it gets the lowest free ID instead of none.
