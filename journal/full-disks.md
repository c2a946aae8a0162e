# Full disks

The Kafka server checked only its own disk. Other leaders and catch-ups could fill a follower to `ENOSPC`, which was fatal
and deleted the marker, and the restart failed again on replay. The check also hid `NOT_LEADER_OR_FOLLOWER`, so a client
stayed on a full node that no longer led.

## Who stops the bytes

The difficulty is that retention and elections are log entries, queued behind the records that a full disk cannot take.

| Option | Verdict |
| --- | --- |
| The leader refuses if any member is full | One disk stops every group that it belongs to. |
| A full follower drops records | If a majority fills while one append is uncommitted, no later entry commits: no retention, and no reads after the next election. A grace period does not cover a restart. |
| The leader withholds from full followers, at one threshold | Disks of a balanced cluster fill together. The first of three falls behind, and then one crash ends reads. |
| **The leader decides, at two thresholds** | Chosen. At 95% a disk stops counting for admission. At 98% it stops receiving records, unless the group needs it. |

A group that needs an exhausted follower has no quorum below 95% either, so it refuses appends. What that follower still
receives is therefore bounded by the leader's in-memory log. Raft needed no new state: a withheld message is a lost one.

## Freeing space needs space

Three cycles remained, each with a test.

- An unlink follows a checkpoint, which must first write the active segment. A checkpoint that fails for lack of space now
  unlinks anyway. The deletion is committed, and no replica serves a read before it has applied it again.
- A follower that fell behind learns of retention only by a catch-up, which needs room for the new files. It now unlinks
  the files that precede its source's snapshot first.
- Deleting a replica follows a durable view. A 2 MiB reserve file pays for that write. A reserve large enough for all
  pending segment writes (128 MiB) was rejected: every node would pay for it, and a program that keeps writing takes it anyway.

Only errors of writes, creations and renames are retried. `ENOSPC` from a sync stays fatal.

## Measuring in time

A catch-up writes up to 512 MiB between two measurements, and the last 2% of an 8 GiB volume are 164 MiB. So writers
announce their bytes, and 0.2% of the volume triggers a measurement.

## Details: Full disks

A node measures its data volume every second, and after each 0.2% of it that it writes. Heartbeats carry the level.

From cluster version 3, a full node punches a hole in each segment where it precedes the start offset, if the file system supports that.
Copies receive zeros for those bytes. `verify` checks the checksums of the rest of their 8 MiB range, but does not compare it.

An exhausted replica that is behind frees the segments that retention has passed on its source, and copies the rest
when that leaves it below the limit. Its group counts as under-replicated meanwhile. If the group needs it for a quorum, the copy may take half of
its free space. With a larger gap the replica counts as down. The controller places no replica on a
node above 85%, and [moves replicas off it](../docs/control-plane.md#balance) while another node has room. Otherwise add space, shorten retention or drain the node, as in the [runbook](../docs/runbooks/recovery.md#a-full-disk).

## Details: No space at all

If another program takes the last byte, the node keeps running.

| Operation | Without space |
| --- | --- |
| Segment write | The bytes stay readable in memory and durable in the WAL. The write is repeated. |
| Checkpoint | It is postponed, but the segments that retention has deleted are unlinked at once. If it holds back over 32 MiB, the WAL gives up all but 512 KiB of its preallocated space. |
| WAL commit | It uses preallocated space. After that it takes the space of the 2 MiB file `reserve`, and then waits. |
| Metadata view | It takes the space of `reserve`, and then waits. |
| Shutdown record | It takes the space of `reserve`. |
| Start | It takes the space of `reserve` and of unused WAL files, and then waits with a warning every 2 s, before it opens any listener. |
| A sync that reports `ENOSPC`, as on thin-provisioned or network storage | The node stops, because the kernel may have dropped the data. |

A node creates `reserve` at its start, and joins no cluster without it. It refills the file within a second of using it. Until the file is whole, no segment grows
and no WAL file is preallocated.
A replica whose WAL waits confirms reads, but cannot vote.
