# One segment list for compaction and remote storage

## Problem

Catch-up, repair, `verify` and checkpoints rely on files that are append-only and identical on all replicas. Two features need to remove a
file whose records stay retained, and the code assumed the opposite in five places:

- A file was named by its base offset, so a rewritten segment would reuse a name.
- Obsolete files were a prefix, deleted below one offset.
- That offset also became the `.discarded` tombstone, which a leader proposes as the start offset. An upload would have trimmed history.
- A read that found its file deleted returned `OFFSET_OUT_OF_RANGE`, and a lookup by time skipped the segment.
- One size served placement and retention.

## Decisions

| Question | Choice | Rejected, and why |
| --- | --- | --- |
| Identity of a file | Base offset and the number of its rewrite. Number 0 keeps the old name | Renaming over the source: a copy, a repair or a cursor could mix the bytes of two files |
| Which files are obsolete | Unlisted, and either below the first local offset, or below the end offset with a rewrite number that has begun | Every unlisted file: a catch-up writes the files of a later state into the same directory. With that mutation the first simulator seed loses records |
| After a checkpoint without space | Unlink only trimmed files | Also replaced and uploaded ones: the stored checkpoint needs them, and no tombstone can stand for records that are retained |
| Remote entries | A slice of their own before the local ones | A flag in one slice: snapshots share the slice, so each upload would copy all entries, 10 MB at 100,000 |
| The output of a rewrite | A listed file from its first batch on | A temporary file: checkpoints, copies and repairs would each need a second path |
| Encoding | Version 1, byte for byte, unless the list has a remote entry or a rewrite. Version 2 adds flags per entry and per list | A new version for each later field: summaries of remote segments and aborted transactions need only a flag |
| A read that loses its file | Compare with the current list, and repeat | Pinning files: a slow reader would hold disk space, and snapshots would need a release |

The reads of one segment moved from `Log` to `segmentReader`, which is the only place that tells local from remote. The caches of cursors, large
batches and rebuilt indexes, the running reads and the set of deleted files became types that own their state. The tombstones of full disks are
still methods of `Log`. `segmentReader` is a value: as a pointer, escape analysis moved it to the heap for every tailing read.

## What the simulator found

WAL damage can undo the checkpoint after which a replaced file was unlinked. The salvaged checkpoint then lists a missing file, as it could
before for trimmed ones. The replica is recovering, reports the file as damaged, and gets the replacement from its peers; a sole replica has the
copy of its newer checkpoint. The durability check accepts this only after WAL damage, and only for a file that a committed command has superseded.

## Details: The segment list

One replicated list holds the segments of a partition, with contiguous offsets. Remote segments precede local ones.

| Edit | Effect |
| --- | --- |
| Append, roll | Extends or ends the last segment |
| Trim | Raises the start offset, and drops the segments before it |
| Rewrite | Builds one file beside adjacent rolled local segments, and then replaces them with it |
| Upload | Makes the oldest local segment remote, if it is rolled |
| Summarize, expand | Replaces remote entries with their [index object](../docs/storage.md#segments), or the reverse |

A file that has left the list is unlinked after the next durable checkpoint. A read that loses its file is repeated with the
current list. Copies, repairs and placement see only local files; retention counts every segment once.
