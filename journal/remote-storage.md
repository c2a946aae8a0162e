# Remote storage

**Problem.** A replica is a partition's whole history, so every membership change copies all of it. A drain of 8.5 GB took 38 s, and the time grows
with the retention. No tuning removes that. With old segments in an object store, a move copies only a tail.

## Decisions

| Subject | Chosen | Rejected, and why |
| --- | --- | --- |
| Where the list of objects lives | In the partition's one segment list, changed by a command | In the controller: metadata would grow with the data, and uploads would need a controller leader. |
| Interface to the store | Four blocking calls, run on pools of queues | Callbacks in each backend: both would need their own concurrency limit and timeouts, and the simulator would not run them. |
| Timeouts | No progress for 10 s (60 s for uploads), checked by a loop timer | A deadline per request: no value suits both 64 MiB on a slow link and a hung connection. |
| Reading a segment for its upload | Twice, in chunks: for the digest, which is part of the key, and for the body | Once into memory: four uploads would hold 256 MiB. |
| A read that misses the cache | Returns an error that can notify; the caller repeats it | Blocking: one slow object would hold a read queue, and with it other partitions. |
| Uploads per command | All that have finished in order | One: a single busy partition could run only one upload at a time. |
| Bound on a node's tail | Above 1 GiB of active segments, the largest roll until all fit | A fixed share per replica: idle partitions would make the objects of busy ones small. |
| The same, for rolled segments | The default local retention shrinks to the time in which the node appends 2 GiB | Overriding a retention that the topic sets: its owner wants those reads local. |
| A shorter copy at a drain | None | A roll and upload at each move: the list would grow with churn, and an upload is slower than the copy that it saves. |
| Reserved rate of a tail's copy | Its size over 4 s | A sixth of the rate: the hottest replica of 400, with 500 MB, would take 12 s. The full rate: it delays appends to gain 1 s. Neither was measured. |
| Rate of an upload without a backlog | Each pass at 16 MiB/s plus four times the append rate | Pacing only the digest: the write and the read-back of 64 MiB were bursts at the rate of the link, on the leader of the hottest partition. The gain is not measured. |
| A leader without the store | Hands over after a minute in a minority | At once: nodes notice an outage up to 30 s apart, and leaders would move to those that have not yet. |
| An exhausted follower that is behind | Copies the tail if that frees more than it takes; without any space, the rule for full disks moves it | Unlinking uploaded files first: its checkpoint still lists them, and no peer could repair them. |
| `verify --remote` | The client pages through each partition, and its leader reads 64 MiB per request | One streamed run: a failover would repeat hours of reads. |
| Evidence for a deletion | The newest expired mark and the current state | All expired marks: after a shortened delay, thousands expire at once, and the newest covers them all. |
| Finding deleted topics | One full listing per run | A listing by delimiter: a fifth backend call, to save about 600 requests an hour at 600,000 objects. |
| Reporting a lost object | After a read of the whole object and of `store-id` | At the first failed read: a corrupted response or a wrong mount would advise a trim. |

## What failed first

| Found by | Defect | Fix |
| --- | --- | --- |
| Simulator, cache of four requests | A read needed the index, a block and its batches in the cache at once, and could evict them in turn forever. | The log keeps the results of the earlier steps until a read succeeds. |
| The same | A large range waited for chunks that were prefetched for a reader behind it. | Prefetched chunks, at most half of the cache, delay no range. |
| The same | Each miss of a reader that had gone pinned its range for 5 s. A queue of them stalled a live reader for 20 s and more. | A waiting miss ends after 1 s unless its read is repeated. |
| SeaweedFS, whose first PUT took over 10 s | `remote-storage set` was retried with a new random ID, and the first attempt's late PUT replaced the committed one. | A retry repeats the ID. An ID derived from the cluster's would be simpler, but a failed attempt on an unmounted volume would leave a valid one there. |
| The end-to-end test, occasionally | In a directory store, one node's deletion removed the empty directory into which another was renaming its probe, so `set` and `verify` failed. | The rename is repeated. |
| Planning faults for the harness's store | `store-id` was checked after the read-back. A volume that was unmounted for the write and the read, and mounted again for the check, got a lost object committed. The simulator ran the last two requests in one task, so it could not find that. | The check runs between the write and the read, which no single outage can both cover. |
| Simulator, seed 52460088 | A garbage collection copied the late deadline of a mark that `clear-owners` was deleting, so nothing was deleted for 30 days. | The run checks that mark after writing its own, and `clear-owners` lists twice. |
| An outage in a test | A failed remote read counted as a refusal, so the node sent that partition's reads and appends to random members. | The leader marks the error as the store's. |
| Mutation | The simulator missed an omitted read-back in 30 seeds, because overlapping faults ended corruption early. | A flaky store stays so until the faults end. It now fails 3 of 30. |

## Mutations

The tests are those of `remote`, `remotegc`, `chunkcache` and `segment`. The simulator ran 30 seeds, all with remote storage, for the rows that have a count.

| Mutation | Tests | Failing seeds |
| --- | --- | --- |
| No read-back; no check of `store-id` | Fail | 3; 3 |
| Delete the object after a failed step | Fail | 6 |
| No digest in the key | Fail | |
| Accept a command for another segment | Fail | 4 |
| Unlink before the checkpoint is durable | Pass | 4 |
| Tombstone at the local start offset, after a failed sync; for a catch-up | Fail | 26; 2 |
| Out of range after a 404; after an unlink | Fail | |
| Count uploaded bytes twice in retention | Fail | |
| Delete by the mark alone; use the view from before the listing | Fail | |
| Delete before the deadline | Fail | 0: it checks no delays |
| A mark of another generation; a deadline that decreases; ignore a foreign token | Fail | |
| Delete an inherited object; read it under the fork's ID | Fail | |
| No pinning | Fail | 1 |
| Set a store before cluster version 4 | Fail | |

With index objects of 2 to 8 entries, 747 seeds with remote storage passed. Of 100, an index object without its read-back failed 5, and a summary with only its first child's highest timestamp failed 8.

The simulator then had no forks or recoveries, and dropped the segment deletions of its drills. The tests of `remote` cover those on simulated clusters,
and an end-to-end test follows the runbooks for a backup, a drill, a restore and a recovery.

The fault harness passed three runs of 100 s with `--remote-storage`, on five nodes. The last two had 233 faults, 11,351 uploads, 1,610 cache misses and 704 deleted objects. Its store had no faults.
Two runs with store faults passed, on five and seven nodes (seeds 31 and 32). They had 128 faults, 27 of them in the store, and 13,055 uploads. The end-to-end test of `make test-s3` also passed on MinIO.
In `make test-volumes`, a partition grew to 1.3 GB on disks of 400 MiB while each was rebuilt. Its unthrottled producer ran beside another topic, whose appends waited up to 6.4 s on that overloaded machine.

### Repeated at 1770b2ab

Each mutation was written again, and ran seeds 1 to 20, all with remote storage, until the first failure. Those seeds pass without a mutation. Deterministic tests ran for the mutations
that these seeds missed, and for the move. The simulator caught 8 of the 21, and only deterministic tests caught the other 13.

| Mutation | First failing seed | A deterministic test that fails |
| --- | --- | --- |
| No read-back; no check of `store-id` | 1; 7 | Not run |
| Delete the object after a failed proposal | 13 | Not run |
| Accept a command for another segment | 9 | Not run |
| Unlink before the checkpoint is durable | 66, in an extended run | `TestObsoleteFileIsUnlinkedOnlyAfterDurableCheckpoint` |
| Tombstone at the local start offset, after a failed sync | 4 | Not run |
| Out of range after a 404 | 7 | Not run |
| A copy waits for the upload of all rolled segments | 2, which does not converge | `TestOutageDelaysNoAppendOrMoveAndIsReported` |
| No digest in the key | None | `TestLocationChangesOnlyToACompleteCopy` |
| Tombstone at the local start offset, for a catch-up | None of 80 | `TestDiscardForALaterStateKeepsItsRemoteRecords` |
| Out of range after an unlink | None: not reached | `TestReadThatRacesAnUploadSkipsNoRecord` |
| Count uploaded bytes twice in retention | None | `TestRemoteSegmentsCountAsRetainedButNotAsLocal` |
| Delete by the mark alone; by a mark of another generation | None; not reached | `TestDeletionNeedsBothMarksInOneGeneration` |
| Use the view from before the listing | None | `TestTopicThatIsCreatedDuringARunIsNotMarkedAsDeleted` |
| Delete before the deadline | None | `TestObjectsAreDeletedOnlyByOffsetOrTopicAndAfterTheDelay` |
| Ignore a foreign token | None | `TestCopyWithoutForkStopsBothHistoriesFromDeleting` |
| Delete an inherited object; read it under the fork's ID | None: no forks | `TestForkReadsInheritedObjectsAndDeletesOnlyItsOwn` |
| No pinning | None | `TestReadersWhoseRangesExceedTheCacheFinish` |
| Set a store and upload before cluster version 4 | None: not reached | `TestRemoteStorageIsRefusedBeforeClusterVersion4` |

The early unlink, the tombstone of a catch-up and the missing pin failed 4, 2 and 1 of 30 seeds before, so the simulator finds at least the first two less often now. The cause is not measured.
With the early deletion, seed 16 failed for an unrelated [defect of zone reads](same-zone-reads.md), and passes since its fix.

### All of them, in seeds 1 to 100

More random faults would not have helped. Most missed mutations either do their harm only after a second rare event, or need a situation that no run had. So the simulator got two things.

- **Checks of what a node writes**, instead of the loss that may follow: a key contains the digest of its bytes, a mark and a tombstone state only committed deletions, and no unlinked file is in the synced checkpoint.
- **A last phase** in half of the runs with remote storage. It leads a new partition through fixed situations, on the cluster and with the limits that the seed has left. A fifth of those runs also begin at cluster version 3.

Each mutation ran the 30 seeds with remote storage among 1 to 100, until the first failure. **The simulator catches all 21.** The seeds change with any change of the core.

| Mutation | Failing seed | What finds it |
| --- | --- | --- |
| No read-back; no check of `store-id` | 9; 40 | The random faults |
| Delete after a failed proposal; accept a command for another segment; out of range after a 404 | 97; 32; 4 | The same |
| No digest in the key; unlink before the checkpoint is durable; tombstone after a failed sync | 4; 4; 45 | The checks of writes |
| Tombstone for a catch-up | 59 | A follower returns with an exhausted disk |
| A copy waits while the store is unreachable | 9 | It then has to catch up during an outage |
| Out of range after an unlink | 9 | The simulation continues inside the `open` of a read, until the file is gone |
| No pinning | 9 | A reader returns after 1 s for a range that exceeds the cache |
| Count uploaded bytes twice | 9 | The retained bytes of a topic with only that limit |
| Use the view from before the listing | 9 | A topic is created and uploaded during a slow listing |
| Delete by the mark alone; by a mark of another generation; before the deadline | 9; 20; 9 | Forged marks, a trim, and the time until the deletion |
| Delete an inherited object; read it under the fork's ID | 9; 9 | A fork reads the partition and deletes its topic |
| Ignore a foreign token | 20 | A copy without a fork does the same |
| Set a store before cluster version 4 | 46 | The upgrade |

Without a mutation, the 204 such seeds among 1 to 700 pass. The new checks found no defect of the product. The simulator still runs no recovery with data loss: it forges the marks that one would leave.

| First attempt | Why it failed |
| --- | --- |
| Repeat the check of the synced files after each unlink | An unlink is not synced, so the synced view still had the file. It found the early unlink only in seed 59. |
| Wait until the reader's descriptor is closed | It mostly stayed open, probably for the scrub. 2 of 11 runs reached the race; with a restart before the read, all do. |
| Let the copy and its original both collect | Each uses the newest expired mark, which was nearly always the original's. One of 100 seeds failed, and after an unrelated change none. The original now loses the store once it has written its token. |

## Drains

Four idle nodes shared two cores, with all files in memory and a directory as the store. Eight partitions had three replicas. The last 16 MB were in active segments.
Each row is three runs of `node remove --wait`. The copied bytes carry over to real disks, and the times do not.

| Retained | Local: copied | Time | Remote: copied | Time |
| --- | --- | --- | --- | --- |
| 116 MB | 87 MB | 0.5 s | 12 MB | 0.1 to 0.2 s |
| 1,016 MB | 764 MB | 1.9 to 2.1 s | 12 MB | 0.1 s |

### Under load

`bench/remote/run.sh` ran alternately without and with remote storage, three times, on 32 otherwise idle cores with one disk. The host withheld much CPU time in the third local
round, and some in the second remote one. Steady phases lasted 12 s.

| Mode, preload | Copied, MB | Median drain, s | Slowest refill, s | Steady p99.9, ms | p99.9 with rebuilds, ms |
| --- | --- | --- | --- | --- | --- |
| Local, 150 MB | 313, 315, 386 | 1.24, 1.43, 2.17 | 1.6, 1.9, 2.4 | 9.3, 8.7, 91 | 26, 22, 122 |
| Local, 1,500 MB | 2,058 each | 6.8, 8.2, 8.9 | 7.3, 5.9, 18.6 | 54, 32, 55 | 132, 74, 104 |
| Remote, 150 MB | 105, 104, 108 | 0.63, 0.60, 0.48 | 1.7, 1.8, 2.0 | 12.4, 11.2, 11.4 | 24, 22, 19 |
| Remote, 1,500 MB | 102, 101, 118 | 0.62, 0.63, 0.61 | 1.8, 3.1, 1.8 | 12.3, 10.1, 17.9 | 26, 122, 25 |

Ten times the bytes changed the median drain and its bytes by under 5%. A GB took 103 to 121 writes and 206 to 308 reads, and 1.00 to 1.07 GB each way.
Uploads raised the steady p99.9 to 1.3 times that of the two undisturbed local runs, which misses the aim of 1.1. The cause is not measured. Each upload makes five replicas
sync and unlink a file on the shared disk, while the short local run may defer its checkpoints. The local runs with 1,500 MB are slower than either.

Twelve nodes with 17 replicas each, 6,000 appends/s and the default local retention, in memory on a busy machine, drained in 0.7 to 2.1 s. They were balanced 1.7 to 5.3 s after the join, and once 8.2 s.

### Repeated at 1770b2ab

`bench/remote/run.sh MODE:100MB MODE:1000MB -- --nodes 5 --partitions 12 --replicas 3 --rate 4000 --producers 4 --readers 1 --duration 6s --rebuilds 3` ran with `GOMAXPROCS=2` and all files in memory,
at a load of 55 to 147 on 32 cores. Each value is the median of one run's three or four drains. The copied bytes are those that the node held before its drain. All runs passed their checks.

| Mode, preload per node | Copied, MB | Drain, s | Steady p99.9, ms | p99.9 with rebuilds, ms |
| --- | --- | --- | --- | --- |
| Remote, 100 MB | 48.5, 48.1, 49.3 | 0.36, 0.66, 0.37 | 9, 32, 24 | 20, 73, 13 |
| Remote, 1,000 MB | 48.7, 49.5, 47.2 | 0.35, 0.76, 0.53 | 33, 84, 24 | 199, 161, 79 |
| Local, 100 MB | 164 | 1.10 | 47 | 86 |
| Local, 1,000 MB | 1,248 | 2.81 | 27 | 26 |

Ten times the bytes changed the copied bytes by -4 to 3%. They changed the drain by -3, 16 and 43%, so one pair and the ratio of the medians miss the aim of 20%. Runs of one size differ by more than that,
so these times neither confirm nor refute it. The p99.9 with rebuilds was higher with the larger preload in all three pairs; the cause is not measured.

With a steady phase of 54 s, a GB of uploaded segments took 115 writes and 278 reads, and 1.00 GB each way. That run, with 100 MB, drained 53 MB in 0.62 s. The phases of 6 s were too short for these figures:
three finished no upload, and the others gave 113 to 234 writes, 234 to 797 reads and up to 2.0 GB, probably from periodic checks and unfinished uploads.

### On a quiet machine, at f35b23be

`TMPDIR=/dev/shm bench/remote/run.sh`: eight nodes and SeaweedFS on 32 otherwise idle cores, **with all files in memory**, one run.

| Mode, preload | Copied, MB | Median drain, s | Slowest refill, s | Steady p50; p99.9, ms | p99.9 with rebuilds, ms | Writes; reads per GB | GB sent; received per GB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Local, 150 MB | 314 | 1.18 | 0.97 | 2.05; 8.3 | 13.1 | | |
| Local, 1,500 MB | 2,059 | 2.40 | 1.97 | 1.54; 6.3 | 10.4 | | |
| Remote, 150 MB | 104 | 0.52 | 1.36 | 1.53; 5.7 | 9.5 | 132; 264 | 1.15; 1.14 |
| Remote, 1,500 MB | 125 | 0.53 | 1.38 | 1.46; 4.8 | 8.1 | 112; 224 | 1.00; 1.00 |

Ten times the bytes changed the drain by under 1%, the refill by 1%, and the copied bytes by 20%. Uploads did not raise the p99.9: it was 0.68 and 0.75 times that without, which is within the noise of one run.
So the work of an upload in the processor does not show. The factor of 1.3 above was measured on one disk for all nodes, before the unlinks were deferred. That run has not been repeated on a disk.

## Uploads that keep up

On 120 machines, the hottest partition deleted no local segment for four and a half minutes. The run kept no trace of why. These cases, of which the second is not simulated, reproduce such a backlog, and the store's single endpoint, which took about 170 MB/s, may have added to it.

| Case | Before | After |
| --- | --- | --- |
| A leader change every 2 s, and uploads of 8 s | No segment in 16 s: a handover canceled all four uploads of a step | All eight |
| Three real nodes and SeaweedFS: one partition at 26 MB/s, a leader change every 2 s, 5 s of local retention | 8 MB uploaded in 36 s, and a tail of 877 MB that still grew | 748 MB uploaded, and a tail of 200 to 270 MB |
| 100 slow partitions that need eight uploads at a time, with limits of 1.5 MB | 3.5 MB after 50 s | Under 2.25 MB |

| Option | Verdict |
| --- | --- |
| A former leader finishes its running uploads, and sends the command to the leader | Chosen. The leader compares the store, the generation and the pause with its own, because the sender may have been stopped for any time. |
| It proposes through the router | Rejected for that reason. |
| Followers upload in turn | Rejected: commits are ordered, so each replica would wait for the others, and need a timeout to take over. |
| A window of eight per partition, each committed after its predecessors; 32 uploads or 512 MiB per node | Chosen. By calculation, 5,000 replicas at 100 MB/s need 35 uploads a second, and four at a time gave about 30 at 30 ms per request. |
| Reading `store-id` at most every 100 ms | Tried and removed: it limited a partition to 80 segments a second. Waiting uploads still share one request. |
| The largest active segments roll until the others fit | Chosen. With the former common threshold, segments that grow alike rolled together, at half the size. |
| One object for many partitions | Not built. It would cut the 1,000 writes per GB of the slowest shape, but deletion would have to count references. |

An upload hashed its bytes three times with SHA-256. The two later passes only compare, and now use XXH64. In a profile, SHA-256 is then 11% of the node's time and XXH64 5%, so the change saves about 15%.
Two alternating runs of 490 MB gave 9.2 and 7.0 s per GB before, and 4.7 and 6.3 after, on a machine too busy to say more. Both reads of a synced file already bypass the page cache, and a segment of up to 2 MiB is read once.

Each upload also made every replica checkpoint within a second, in order to unlink the file, and so sync its active segment. The unlink now waits up to 30 s for a checkpoint that is due anyway, while 8 GiB are free.
In a simulated partition with one upload a second, 40 s had 6 checkpoints instead of 40. The effect on the tail of appends is not measured.

Four nodes with 5,008 replicas each ran with a tenth of the default limits and 10 MB/s each, with skewed keys, on a machine with a load of 80. A node held 519 MiB. It drained in 25 s, and was balanced 38 s after
its return. The number of moves set both times. A GB took 1,871 writes, or 187 at full scale.

## The size of the list

A remote segment takes 51 bytes of the partition's state, so 100,000 take 5.1 MB and 20 ms to encode. Each upload is followed by a checkpoint on every replica.
A week of one segment per minute thus costs 0.5 MB per upload and replica. So uploads stopped at 100,000 segments, until index objects.

| Option | A week at 120 MB/s, 1.1 million segments | Verdict |
| --- | --- | --- |
| One level of 256 entries | 4,300 summaries, about 270 kB (calculated) | Still grows with the data. |
| Nested summaries of 128 | At most 32.7 kB, and one command per 123 segments (measured) | Chosen. |
| Retention reads the index object at each step | | Rejected: planning would depend on a cache, and the retained bytes would include up to 1 TB of deleted segments. |
| A command expands the oldest summary again | | Chosen. Retention is unchanged, and during an outage it still deletes whole summaries. |

A summary is made only behind as many segments as it has. Otherwise a list near the threshold would be summarized and expanded at every upload.

## Replay

One node, a default franz-go consumer, SeaweedFS 4.18 and a proxy that adds 30 ms shared **two cores** of a busy machine, with all files in memory. Records had 4 KiB.
The node restarted before each of three runs. The versions were not alternated. The same two cores read 378 to 389 MB/s from the store alone, with 32 requests of 1 MiB.

| Partitions, size | Chunks of 1 MiB: MB/s | GETs | Chunks of 128 KiB: MB/s | GETs |
| --- | --- | --- | --- | --- |
| 1, 600 MB | 155 to 158 | 576 | 126 to 136 | 576 |
| 16, 640 MB | 200 to 211 | 625 to 631 | 205 to 227 | 648 to 653 |
| 100, 1,000 MB | 137 to 141 | 2,047 to 2,153 | 171 to 180 | 1,515 to 1,557 |

With 100 partitions, each reader's partly read chunk was evicted before it returned, so every byte was loaded twice. Small chunks in requests of the same size were kept,
although one partition became slower, because a node usually replays many. The limit of one partition is 8 MiB per round trip, or 280 MB/s.
Many partitions reached about half of the store's rate, on cores that the store shared. Separate machines are not measured.

Uploads of 600 to 1,000 MB ran at 56 to 73 MB/s there, with 5.1 to 5.8 s of the node's CPU time per GB. Each segment costs one PUT and two GETs, one of them for `store-id`.

### What limited a replay

`BenchmarkReplay` ran once per row, with 30 ms per request, on a machine whose load was 100 to 300 on 32 cores. Its rates vary by a factor of two, so the counts decided.
The store alone gave 330 to 720 MB/s.

| Change, each on top of the previous | Case | MB/s | Bytes loaded per byte read | Misses per GB |
| --- | --- | --- | --- | --- |
| Before | One partition, segments of 1 MB | 52 | 1.00 | 763 |
| Prefetch of the next segment; loads bounded by bytes, not 32 requests | The same | 42, 53 | 1.00 | 1,309, 973 |
| Prefetch of up to 16 segments | The same; 8 MiB; 64 MiB | 196; 166; 180 | 1.00 | 925; 229; 394 |
| | 16 partitions; 100, batches of 600 kB | 245; 232 | 1.00; 1.54 | 242; 3,031 |
| Reads end at the expected last batch; the last chunk is evicted last | 100; 100, of 16 kB; 400, of 100 kB | 360; 403; 63 | 1.02; 1.03; 1.60 | 1,397; 1,364; 7,980 |
| The cached part of a read is served | 100; 400 | 175; 86 | 1.03; 1.49 | 1,513; 6,215 |
| One miss per first chunk | 100; 400 | 282; 257 | 1.02; 1.25 | 1,337; 1,991 |

The first benchmark appended within a second, while a new partition still has small segments. That mistake showed that a prefetch of one segment is too short.
With 400 partitions, a Fetch read each position with several sizes. Each size queued a miss, and the later ones pinned consumed chunks for 5 s.
Many partitions reached 50 to 73% of the store's rate there, against an aim of 80%. The node then uses 2.3 to 2.8 s of CPU time per GB.

On a busy machine, that ratio mostly compares CPU times. With 200 ms per request, the store is the limit instead, at 143 to 155 MB/s:

| Partitions | Of the store's rate | Loaded per byte read | With at most 40 MiB of unfinished loads |
| --- | --- | --- | --- |
| 16 | 103% | 1.00 | Not run |
| 100 | 102% | 1.00 | 101%, 1.00 |
| 400 | 69% | 1.48 | 97%, 1.00 |

Misses had reserved the whole cache while only 32 MiB could load, and so evicted the partly read chunks of the other readers.

### At 30 ms again, at 1770b2ab

`BenchmarkReplay` read 1 GB in segments of 8 MiB three times per row, each time followed by the store alone. The node, the consumers and SeaweedFS had `GOMAXPROCS=3` and files in memory, at a load of 60 to 148 on 32 cores.

| Partitions, batch | MB/s | Store alone, MB/s | Ratio | Loaded per byte read | Node's CPU, s per GB |
| --- | --- | --- | --- | --- | --- |
| 1, 1 MB | 215 | 627 | | 1.00 | 3.6 |
| 16, 600 kB | 454 | 696 | 65% | 1.00 | 2.5 |
| 100, 600 kB | 264 | 421 | 63% | 1.00 | 3.0 |
| 400, 100 kB | 243 | 455 | 53% | 1.18 | 3.6 |

With 400 partitions, some bytes are still loaded twice at this delay.

### On a quiet machine, at f35b23be

The ratios above measured a lack of cores. A profile of such a run on four cores had 4,600 samples in the node, and 31,000 in the store, the proxy and the consumers, including the upload. The store alone needs neither a node nor consumers.
The same code on 32 idle cores, with files in memory and 30 ms per request, in one run of two replays per row:

| Partitions, batch | MB/s | Store alone, MB/s | Ratio | GETs per GB | Node's CPU, s per GB |
| --- | --- | --- | --- | --- | --- |
| 1, 1 MB | 249 | 843 | | 1,004 | 2.9 |
| 16, 600 kB | 836 | 865 | 97% | 1,050 | 2.8 |
| 100, 600 kB | 795 | 857 | 93% | 1,653 | 3.6 |
| 400, 100 kB | 760 | 747 | 102% | 1,612 | 3.7 |

**Both aims are met**: 100 MB/s for one partition, and 80% for many. The store's rate is that of 32 requests of 1 MiB at a time, which is also the node's limit.

The profile also showed that the event loop cleared each chunk's buffer, up to 8 MiB in one task. The thread of the request now does. That took the loop's share from 0.17 to 0.005 s per GB, in one profile each.
Its effect on appends beside a replay is not measured.
