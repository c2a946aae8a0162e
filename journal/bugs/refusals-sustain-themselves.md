# Refusals of pipelined batches could sustain themselves

**Found by.** Code review (a model). It was reproduced with raw requests, not with a real client.

**Symptom.** After one refusal, every further batch of a connection for that partition is refused, although the partition works.

**Cause.** A batch is refused if its predecessor has failed and is unanswered. Responses leave in order, so a refusal waits behind the appends
to other partitions. If that takes longer than the client's backoff, each retry follows another unanswered refusal.

**Fix.** After 2 s of only such refusals, the node answers the started requests and closes the connection. The client then starts with its
oldest batch. Accepting a batch instead could reorder: without idempotence, a retry looks like a successor.

**Cost.** A reconnection in that case.

**Test.** `TestConnectionWhoseRetriesOnlyFollowRefusalsIsClosed`. Without the fix the connection stays open.
