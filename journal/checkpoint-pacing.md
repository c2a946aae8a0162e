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

## Bounding the WAL and a restart

Checkpoints became due, but nothing waited for them, so a disk that synced segments slowly let the WAL grow without limit.
A restart then held all of it in memory, and copied it into segment buffers in one loop iteration.

| Option | Verdict |
| --- | --- |
| Leave committed entries on disk and read them per replica | The lowest memory, but Raft's log would have a second representation, and one replica's entries are spread over the whole WAL. |
| Halve the budget | Doubles the checkpoint syncs of every node all the time, for a rare event. |
| **Bound the entries without a checkpoint, and pace their application** | Chosen. By calculation their mean under even load is 0.39 of the budget, so the limits of 0.5 (early checkpoints) and 0.75 (backpressure) are rarely reached. |

One real node with 400 partitions was killed at a WAL of 337 MB under skewed load, and restarted three times per version.

| Version | Until all groups have a leader | Peak resident memory |
| --- | --- | --- |
| Apply at once | 1.09-1.38 s | 464-469 MiB |
| Paced | 1.11-1.29 s | 465-472 MiB |

The guess that applying doubles the memory was wrong for a healthy disk, whose page cache takes the writes as fast as they
come. Pacing matters only when writes are slow, which is also when the WAL is longest. A simulated stall shows that it holds the
buffers at 16 MiB. The worst case, 384 MiB of entries under a collector that lets the heap double, has not been measured.

The crash test's check that its workload recycles a WAL file was tested by disabling all releases. It failed on all 6
seeds, both when it watched the first file and when it watched renames. A start also renames a file that has only a torn
frame, which could have satisfied the second form, so such renames no longer count.

## Details: Checkpoints

1. Capture the replica's state and append a base record.
2. Sync the state machine's files in the background.
3. Append the checkpoint record.
4. When that is durable, release the records before the base and unlink obsolete files.

The sizes below are for a *budget* of 512 MiB. Above 2,048 replicas, it is 256 KiB per replica, up to the
[buffer scale](../docs/deployment.md#memory) times 512 MiB and an eighth of the free space. A replica is checkpointed when one of these holds:

- The node has appended a random amount between 256 and 512 MiB since the replica's last checkpoint.
- The replica itself has appended 64 MiB, or is among the largest when all together have 256 MiB without a checkpoint.
- It holds back more appends than the disk has free space, and more than 16 MiB. Spare files are limited to the free space too.
- It has files to unlink, after retention or catch-up.
- Its last checkpoint is 60 s old, or the node has appended under 256 KiB/s for 10 s. It must also hold back more than
  16 MiB, or four times the size of a checkpoint of all replicas. At most a sixteenth of the replicas start per second.
- The WAL is *idle*, which means under 8 KiB/s for 3 s, and its last checkpoint is 5 s old. It must also hold back a
  sixteenth of the size of a checkpoint of all replicas, or a file that is too large. At least 32 replicas may start per second.
- It holds back other replicas' checkpoints of more than 16 MiB, and of three times the size of a checkpoint of all replicas.

So a busy WAL takes about 512 MiB, plus frame headers and up to four checkpoints of all replicas. Under a light load a
restart replays a few kB per replica, or the last 16 s of writes, whatever the node's age. An idle WAL
holds one checkpoint per replica, in files of 256 KiB or at most eight times that content, and one prepared file. If checkpoints lag, the node stops at a WAL of 640 MiB or at 384 MiB of entries without a
checkpoint: its leaders hold proposals, and its followers drop entries, which their leaders send again.

A restart holds those entries in memory. It applies them replica by replica, and pauses while 16 MiB wait to be written to
segments. With 400 partitions and a WAL of 337 MB in the page cache, a killed node on two cores of a busy machine led all its
groups again after 1.1-1.3 s, and its resident memory peaked at 465-472 MiB (three runs).
