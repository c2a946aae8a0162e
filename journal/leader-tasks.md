# One runner for a leader's tasks

**Problem.** Retention was written into `replica`: plan a deletion, synchronize the metadata, check the leader and the policy, propose.
Uploads, compaction and transaction timeouts need the same steps, plus work off the loop. Each would have added its own flags to `replica`.

| Option | Verdict |
| --- | --- |
| More methods on the machine, as `Retainer` has | The machine would need the object store, the rate limiter and node-wide queues. |
| A service per feature that polls `Host` and proposes | Each repeats the check of the leadership, which is where a stale leader's command comes from. |
| **A function that returns a step, and a runner per task and replica** | Chosen. The runner has only a `propose` function and `SyncMetadata`, and is tested without a cluster. |

- The policy is confirmed *after* the work, so a step that took minutes still acts on current settings.
- The end of a leadership cancels the step's context, but the next step waits for the work to return. A task therefore never runs twice on one node.
- `PlansNextStep` avoids the wait for the next one-second pass, which would limit a partition to one step per second.

The move changed no behavior: all fixed seeds and the tests of retention passed unchanged.

`partition.Reader` came with it. Kafka connections called `IsSealed` on the loop-owned machine, which is a data race once they run on other loops.
The reader holds the log, which has its own mutex, and an atomic copy of the seal.
