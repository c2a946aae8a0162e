# Checkpoint pacing and the old-disk proof

These choices come from reasoning and simulated crashes. None has been timed under cluster load yet.

## When to checkpoint

A replica pins the WAL from its last checkpoint on, and each checkpoint syncs segment files on the disk that the WAL needs.

| Option | Verdict |
| --- | --- |
| Checkpoint whoever pins the oldest file | The 400 replicas of a new topic pin the same file, so they would sync together, on every cycle. |
| Due by WAL position | Checkpoints are WAL records. With more live state than budget, they cause each other forever. |
| **Due after a random 50% to 100% of the budget, counting only appends** | Chosen. It spreads from the first cycle on, for a third more checkpoints than the minimum. |

Two rules bound what that leaves open. A replica is due after appending an eighth of the budget itself, so one hot
partition cannot fill a replay. An idle node checkpoints a sixteenth of its replicas per second and drops its spare files.

## Proving that the disk is current

A start record in the WAL is eventually recycled, so it would have to be pinned and rewritten. The `BootID` is in every frame
header instead, for 8 bytes per sync.

Requiring the last frame to have the marker's `BootID` is too strict: a process that is killed between its start frame and
its marker would lose the proof. Accepting that `BootID` anywhere in the log is too weak: a marker that an earlier process
left in another runtime directory would prove any later backup. The rule is that only start frames may follow.

The same argument orders a join. The marker is created before the identity file gets its `NodeID`.

## Checking the tests

The crash test clones the disk before every operation that can change it, also during a start, and recovers the clone after a
process crash and after a power loss. To see that the suite can fail, 13 mutations each removed one sync, check or ordering.
Twelve failed a test. Unlinking a directory during a running checkpoint did not, and now has its own test.
