# A forwarded append followed a later one

**Found by.** An independent tester (a model), in the area clients.

**Symptom.** A record that got REQUEST_TIMED_OUT was stored after the same connection's next record.

**Cause.** The leader kept serving a forwarding connection that its origin had closed, until its own silence timeout.

**Fix.** The first proposal of a session closes the earlier sessions with the same boot ID. The handshake has that ID, so the protocol is
unchanged. Closing them on acceptance was rejected, because a delayed, abandoned dial would end the current session.

**Cost.** None.

**Test.** `TestAppendOnAFailedConnectionDoesNotFollowALaterOne` fails without the fix in 4 of 4 seeds. The tester's reproduction held in 3
of 3 runs.
