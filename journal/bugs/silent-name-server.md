# A dead name server made init create a second cluster

**Found by** an independent tester (a model) of other systems' bug reports.

**Symptom.** With the first of two name servers silent, `init` succeeded beside a cluster, and a node never joined through a name with several
addresses.

**Cause.** Lookups timed out after 5 s, when the resolver tries its second server. `init` discarded that error.

**Fix.** Lookups get 20 s. `init` fails retryably after any lookup error but an unknown name, or if at least half of the addresses are silent. A
silent minority is accepted, because `--join` may list dead machines.

**Cost.** `init` needs a working name server.

**Test.** `TestInitIsRefusedWhileItCannotCheckItsJoinAddresses` gets no error without the fix. Only the reproduction covers the longer timeout. The
tester's reproduction held in 3 of 3 runs.
