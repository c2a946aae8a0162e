# A malformed query dropped the `topic_id` of a deletion

Found by an independent tester (a model). With `?topic_id=ID;attempt=2` or `?topic-id=ID`, a later topic of the same name was
deleted.

**Cause.** `URL.Query` discards malformed pairs, and the routes ignored unknown parameters.

**Fix.** A change with a malformed query, or an unknown, repeated or empty parameter, gets `invalid_argument`.

**Cost.** A script that adds an undocumented parameter to a change must drop it.

**Test.** `TestInvalidRequestsGetErrorBodies` fails without the check. The tester's reproduction held in 3 of 3 runs.
