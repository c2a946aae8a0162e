# A deleted replica kept a single node from starting

- **Found by** an independent tester (a model), as a lead.
- **Cause:** the WAL keeps the checkpoint of a deleted replica until it is released. `checkFiles` took its missing files for an inconsistent copy, even after a complete deletion.
- **Fix:** `checkFiles` ignores the files of replicas that the stored view retires. That view is durable before any deletion.
- **Limit:** if the view is lost too, the start still needs `accept-data-loss`.
- **Test:** `TestSingleNodeStartsAfterReplicaDeletion`. Without the fix: "1 of its replicas lack their newest records". It was not run on real processes.
