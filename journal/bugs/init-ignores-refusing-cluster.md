# init ignored nodes that refused its handshake

**Found by** an independent tester (a model).

**Symptom.** A machine with an outdated secret created a second cluster, although all its `--join` nodes answered.

**Cause.** `init` took every failed probe for an absent node.

**Fix.** Only a connection that nothing accepts counts as absent. Any failure after that makes `init` fail retryably, with its cause.

**Cost.** A proxy that accepts connections for a stopped node blocks `init` until that node runs.

**Test.** `TestInitIsRefusedWhileItCannotCheckItsJoinAddresses` gets no error without the fix. The tester's reproduction held in 3 of 3 runs.
