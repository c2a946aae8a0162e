# An exiting node did not redirect a client that only commits

Known from `upgrades.md`: franz-go failed a commit because its cached coordinator refused the connection.

**Cause.** Only heartbeats were redirected.

**Fix.** An exiting node answers NOT_COORDINATOR to the offset requests of a franz-go connection without a member, and waits up to
3.5 s after the last one. franz-go retries that code. Other clients may fail a commit on it, so they are left to the disconnect.

**Cost.** Up to 3.5 s more per exit. A client that commits less often than that is not redirected.

**Tests.** `TestCoordinatorExitFailsNoCommitOfAClientWithoutMembership`. The upgrade test tolerates no refused connection while
nodes of this release exit, and passed once with each earlier release. It still does at reboots and at exits of those releases.
