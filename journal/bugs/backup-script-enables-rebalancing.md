# Faults of the backup and restore scripts

**Found by** an independent tester (a model) who followed up leads. The last two rows come from reading the script.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Rebalancing that was off is on after a backup. | The exit trap set `on`. | It restores the previous value. |
| No backup with a topic of two replicas | Such a node never gets a maintenance. | The script then waits for a healthy cluster before each stop. |
| A restore erases the node and unpacks a truncated archive. | GNU tar accepts an archive that ends at a header. | The restore requires the end marker first. |
| A failed backup destroys the previous archive, and a power loss can truncate a finished one. | `tar` overwrote it, and nothing synced. | All archives are synced under another name, and then renamed. |
| A repeated script waits for the node that it left stopped. | It required a healthy cluster first. | It starts all nodes, and copies those in maintenance first. |

A checksum file was rejected, because existing archives have none. Records and the WAL carry their own checksums.

**Cost.** Each machine needs space for two archives. Partitions of one or two replicas are unavailable during their nodes' copies.

**Test.** `TestRunbookBackupSurvivesAFailureAndRejectsATruncatedArchive` covers all rows but the power loss. Its mock of `ssh` accepts only the current command lines,
so it says nothing about the previous script. The tester's reproduction, of the first row, held in 3 of 3 runs.
