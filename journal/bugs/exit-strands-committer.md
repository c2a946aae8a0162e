# An exiting node did not redirect a client that only commits

Known from `upgrades.md`: franz-go failed a commit because its cached coordinator refused the connection.

**Cause.** Only heartbeats were redirected.

**Fix.** An exiting node answers NOT_COORDINATOR to the offset requests of a franz-go connection without a member, and waits up to
3.5 s after the last one. franz-go retries that code. Other clients may fail a commit on it, so they are left to the disconnect.

**Cost.** Up to 3.5 s more per exit. A client that commits less often than that is not redirected.

**Tests.** `TestExitingNodeRedirectsFranzGoWithoutMembership` fails with the fix disabled. I could not reproduce the client's
failure itself: `TestCoordinatorExitFailsNoRequestOfAClientWithoutMembership` also passes without the fix, and two upgrades
from c7eabd0 that tolerated no refused connection passed. In the source of franz-go 1.22.3, only OffsetFetch lacks the retry. The upgrade
test tolerates that error only at reboots and at exits of earlier releases, and passed once with each.
