# An abandoned group deletion erased later commits

Found by two independent testers (models), of request histories and of consumer groups. A resumed node executed `DELETE
/v1/consumer-groups/NAME` from a closed connection.

**Cause.** Each admin route had to remember the check of its client, and this one did not.

**Fix.** Every request other than GET passes the check on arrival. Every change goes through `commitChange`, which repeats it,
also after the ticket. More than 48 KiB of pipelined input count as a close, and a 503 for a change ends the connection.

**Cost.** A client that shuts down its sending side before the response has its change dropped on every route.

**Test.** `TestChangeHasNoEffectIfItsClientLeavesBeforeItsLastStep` fails for all ten of its routes with the check disabled. Both
testers' reproductions held in 3 of 3 runs.
