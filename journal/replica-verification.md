# Comparing replicas under load

## Problem

`verify` must compare the state and files of replicas that are never at the same applied index for long, while retention
deletes files and moves replace replicas. A replica may hold many gigabytes.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Drawback |
| --- | --- |
| A marker entry at which every replica takes a snapshot | A new stored entry kind in the apply path, replayed after restarts. Verification would write to every group, idle ones too. |
| A running hash of applied commands | Costs CPU per append, and does not see what is on disk. |
| Compare only the common prefix of the files | Misses producer state and the controller group, and cannot tell a lost file from an expired one. |
| **The leader keeps snapshots of its next 16 batches** | A follower that skips all 16 needs another attempt. |

A follower answers with the first state at or after the leader's read index. Its batches end at commit indexes that the
leader sent, so the leader has a snapshot at the same index. In simulation this passes with 10,000 appends/s on one partition
and a follower 50 ms behind. The state lists the files, so equal states prove equal names and sizes, and a file that is
obsolete later was deleted by retention. Bytes are then compared in stateless requests of 8 MiB.

## What failed

The first version called every member of every group. With a powered-off node, each call waited for a dial timeout, and 200
groups did not finish in 2 simulated minutes. Calls now fail at once if the node has no link and is not live. The same run
ends within 10 s, of which 5 s are retries.

## Retries

A retry that reaches a new replica reads all replicas again, because two subsets that were compared separately might agree
only among themselves. A retry that reaches no new replica reads nothing. A voter that stays unreachable fails the run, so
exit status 0 always means that every voter was compared.
