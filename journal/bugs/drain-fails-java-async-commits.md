# A drain failed Java's asynchronous commits

Found by an independent tester (a model) of clients and connectors. Up to 610 of 13,000 commits failed during six drains.

**Cause.** The Java client disconnects after NOT_COORDINATOR for a heartbeat, which fails the commits behind it.

**Fix.** A node that is not about to exit redirects that client only after 100 ms without a commit.
`exit-fails-java-async-commits.md` has what remains.

**Cost.** A consumer that commits without a pause stays on a drained node until that stops or is removed.

**Test.** `TestCommittingJavaClientIsNotRedirected` fails with the fix disabled. The tester's reproduction held in 3 of 3 runs.
