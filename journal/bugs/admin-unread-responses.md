# Clients that never read locked out the admin listener

Found by an independent tester (a model) of overload and security. With 1,024 such connections, `/healthz` and `user delete`
failed indefinitely.

**Cause.** Writes had no deadline, and a blocked write counted as a request in progress, which is never evicted.

**Fix.** Each 64 KiB get 10 s, and a connection that waits for its client counts as idle. Large unsent responses share 64 MiB. The
routes with large responses build a limited number at a time, and a turn ends before the response is sent.

**Cost.** While that memory or the listener is full, a response that takes over 1 s can be cut off.

**Tests.** `TestClientThatNeverReadsDoesNotLockOutProbes` and `TestClientThatNeverReadsLosesItsResponseMemory` fail with the
limits disabled. The tester's reproduction held in 3 of 3 runs.
