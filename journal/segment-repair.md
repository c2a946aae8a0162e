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

## Details: Damaged segments

A failed checksum, a short or missing file and any read error all count as damage. A client's
read, a catch-up from this replica, `verify`, a checkpoint, a start or the scrub may find it. The node then repairs the file from
other replicas, while its own replica keeps voting, replicating and leading.

1. The node verifies the file in chunks of 256 KiB, from the index at its end to its header.
2. For each chunk that fails, it asks the group's reachable members in turn. A member verifies the chunk before it answers.
3. It overwrites the chunk in place and syncs it.
4. If no member supplies the chunk, it rebuilds a damaged header or index from its own batches. It then fetches the members' unverified
   bytes, and looks for a combination of 4 KiB pages that passes the checksums, in at most 64 attempts per block.
5. It repeats these steps until the whole file verifies.

Until then the cluster is not `healthy`, and a Fetch of the damaged batches gets `NOT_LEADER_OR_FOLLOWER`, which clients retry. The file that was reported
last goes first, so one that a client waits for overtakes the scrub's findings.

## Details: Scrub

Each node reads all its segment files at the rate that takes 12 hours, but between 256 KiB/s and 4 MiB/s. A pass starts 24 hours after the start of
the previous one, or at its end if that is later. The scrub halves its rate while appends are [delayed](../docs/control-plane.md#copy-rates). It waits for a minute after a start and then resumes from the file
`scrub` in `--data-dir`, which it updates after every 240 reads of up to 1 MiB. Deleting that file before a start begins a new pass.

The scrub's reads of under 256 KiB use the page cache. They find damage beneath a cached page only after that page's eviction.

The [storage metrics](../docs/metrics.md#storage) count damaged files, repairs and the progress of the scrub.
