# One core loop on several cores

## Problem

With 5,000 replicas and one record per batch, [the core loop](many-partitions.md) carried at most two thirds of a node's share of 1 GB/s. On 12 real machines it took 15 µs per applied
entry when saturated, and half of each machine was idle. Three quarters of that time belong to single groups: receiving messages, taking outputs, encoding, applying and evicting.

## Options

| Option | Result |
| --- | --- |
| Several consensus loops | Not built. Nine packages call the host synchronously, and digests, probes, admission and the WAL would have to span the loops. |
| Fewer cache misses only | The profile is flat. All ideas together were estimated at 40%, which leaves no headroom. |
| Lanes: the loop forks its per-group work, and merges the results | Built. No format changes, and all other code still sees one loop. |
