# Leads in storage

An independent tester (a model) left these unconfirmed.

| Lead | Result |
| --- | --- |
| Without free inodes, `status` says that writes work | Not reproduced. On a tmpfs without free inodes, one node reported `FAILING` in three of three calls, and served every acknowledged record once it had inodes. [An earlier fix](bugs/exhausted-target-blocks-drain.md) covers placement. |
| Usage counts blocks of `f_bsize` | [Fixed](bugs/usage-in-wrong-block-size.md) |
| Spare WAL files stay while a checkpoint is deferred | [Fixed](bugs/checkpoints-fill-the-disk.md) |
| A node on a full btrfs volume cannot restart | [Fixed](bugs/restart-on-full-btrfs-never-recovers.md) |
| Two hung reads block all direct reads | [Fixed](bugs/hung-reads-block-direct-reads.md) |
