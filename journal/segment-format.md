# Segment format and write-behind

## Problem

Segments must be identical on all replicas, verifiable in any byte range and cheap to checkpoint. Apply runs on the
event loop up to 100,000 times a second, and a restart must not open them. Only the chosen options were built; the
figures for the others are calculated.

## Where the index goes

| Option | Cost |
| --- | --- |
| Offset and time index files | Three files, descriptors and syncs per changed partition; each needs its own checksums |
| An entry at every fixed-size page of the data file | Every read has to cut the entries out; a cold seek is about 10 dependent reads |
| **At the end of the segment; in the checkpoint until then** | 24 bytes per block in each checkpoint: 24 to 48 KiB for a full segment |

The last one needs one sync per checkpoint. A rolled segment's index is not cached, so a random seek reads it and one
block: 48 µs from the page cache. That would be far too slow for every fetch. Each log therefore remembers where its
last 8 distinct reads ended, and a consumer that continues there takes 300 ns.

## Checksums

Kafka's CRC omits the base offset and leader epoch. A frame around each batch would force readers to move every batch
to remove it, and a second CRC over the batch would double the work per byte on the loop. XORing the CRC of the 17
omitted bytes into the CRC field has neither cost. Sequential reads, verification included, reach 2.9-3.3 GB/s.

Catch-up reads ranges that ignore batch boundaries, and each is widened to whole blocks for verification. With 1 MiB
ranges, that reads about 6% more for small batches, twice as much for 1 MiB batches and 17 times as much for 16 MiB ones.

## Write-behind

The WAL makes appends durable, so segment writes can wait. At 25,000 batches a second over 167 replicas, a 250 ms
interval gives about 700 writes a second. Pages have 8 KiB because each of 10,000 slow partitions holds at least one.

Apply takes 260-280 ns on one partition and 790-960 ns on 400 in turn, where the pages are cold. The profile blamed
an atomic add, which presumably waits for the copy's stores, and a nil check that loads a page's first byte. Storing
pages as slices removes that check, but gained nothing in alternating runs (800, 930 and 860 ns against 1,210, 790 and
820 ns, on a busy machine), so it was dropped.

## Lifecycle cases

- A checkpoint may still be running when its machine closes. An error from its sync would stop the node, and a false
  success would lose data. So Close leaves the unwritten pages to the garbage collector, and Sync still works.
- A segment that retention drops is still written, since an earlier snapshot may list it. Its pages are discarded only
  together with the unlink.
- An idle descriptor is closed without a sync, which would block the file queue. If writeback then fails and the
  kernel also evicts the inode, the next sync misses the error. Reads still detect the damage.

## Do the tests fail?

Six mutations each failed at least one test: no directory sync, no new buffer after a restore, no checksum mask, no
memory limit, no block maximum of timestamps, and an unlink before the checkpoint.
