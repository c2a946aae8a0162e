# A deleted user's queued requests ran

Found by an independent tester (a model) of overload and security. By reading its responses slowly, a deleted user read and
trimmed a record 41 s after its deletion.

**Cause.** A revocation stopped the reader, but not the writer, which executes the queued requests.

**Fix.** The principal is checked before a request starts, before it executes and after its ticket. The monitor closes a revoked
connection.

**Cost.** Two look-ups per request. The user's appends in progress have an unknown outcome.

**Test.** `TestNoAPIServesAQueuedRequestOfADeletedUser` covers every API, and fails with the check disabled. The tester's
reproduction held in 3 of 3 runs.
