# A retry applied a change twice

Found by two independent testers (models), of consumer groups and of the open leads. After a pause or a network partition, a node
restored an old retention limit, or created a deleted topic again.

**Cause.** After an unknown outcome, the Kafka server submitted the change again with a new ticket. The command line did the same.

**Fix.** Such a retry carries the view version from before the first attempt. The controller refuses it if the requested state
does not hold and its row has changed since. The command line gets that version from a new route. It repeats a group deletion only
if the group's description and offsets are unchanged. No command applies differently, so no cluster version is needed, but a
controller leader of an earlier release ignores the field.

**Rejected by reasoning.** Never retrying would fail every change that meets a controller crash. Comparing values misses a change
that was reversed.

**Cost.** One more request per changing command. After an unknown outcome, an unrelated change of the same row, or for a creation
any deletion, also ends the retries with an error.

**Tests.** `TestRetryAfterUnknownOutcomeTakesEffectAtMostOnce` and `TestRetryAfterLostResponseDoesNotUndoLaterChange` fail with
the controller's check disabled. The reproduction for alterations held in 3 of 3 runs, and that for creations in 10 of 10.
