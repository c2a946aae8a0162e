# Repairing damaged segments

Reads verified every batch, but a failure only produced an error. A leader with one flipped bit failed the same Fetch
forever, and damage in data that nobody read could accumulate on all replicas.

## How to repair

| Option | Verdict |
| --- | --- |
| Reset the replica and let it catch up | No new code, but one bit costs a whole copy and a voter. Different damage on a majority would stop the group. |
| Copy the whole file and rename it | The active segment grows during the copy, open descriptors keep the old inode, and two replicas with different damage in one file cannot help each other. |
| **Overwrite failing chunks in place** | Chosen. Files are identical on all replicas, so an overwrite changes no intact byte and needs no coordination with readers, appends or crashes. |

The repair does not interpret files. It reads a chunk through the machine's verifying `ReadFile`, which also fails for
damage that only overlaps the chunk's blocks or lies in the index. Going from the end to the start repairs the index first,
so a flipped index bit costs one chunk instead of the file. A last pass without findings ends the repair.

Chunks travel as calls on the Raft link, one at a time per node. Catch-up streams would be faster, but their rounds,
manifests and cursors assume a growing prefix. 256 KiB is about 1 ms of a 250 MB/s link.

Damage is reported in the one function that classifies read errors, so a new kind of reader cannot forget to report it.

## Two faults in the existing code

- A checkpoint that synced a vanished file stopped the node and deleted its marker. That is damage like any other.
- A cached descriptor of an unlinked file keeps working. A repair would verify or write the unlinked inode. A damage
  report now invalidates the log's descriptors.

## Pacing the scrub

A rate derived from the data size would finish in a fixed time, but its cost would grow with the disk. The rate is fixed
at 4 MiB/s instead: four reads a second, and by calculation 0.14% of a core at the measured 3 GB/s of verification. The
cursor has a byte offset, so a node that restarts daily loses at most two minutes each time. Dropping pages before a read
would test the medium, but would also evict what tailing readers need.
