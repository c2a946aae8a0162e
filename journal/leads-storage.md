# Leads in storage

An independent tester (a model) left these unconfirmed.

| Lead | Result |
| --- | --- |
| Without free inodes, `status` says that writes work | Not reproduced. On a tmpfs without free inodes, one node reported `FAILING` in three of three calls, and served every acknowledged record once it had inodes. [An earlier fix](bug-exhausted-target-blocks-drain.md) covers placement. |
| Usage counts blocks of `f_bsize` | [Fixed](bug-usage-in-wrong-block-size.md) |
| Spare WAL files stay while a checkpoint is deferred | [Fixed](bug-checkpoints-fill-the-disk.md) |
| A node on a full btrfs volume cannot restart | [Fixed](bug-restart-on-full-btrfs-never-recovers.md) |
| Two hung reads block all direct reads | [Fixed](bug-hung-reads-block-direct-reads.md) |
