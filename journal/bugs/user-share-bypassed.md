# Reservations that do not wait bypassed the user's share

**Found by.** Code review (a model) of the fix in stalled-clients-block-others.md.

**Symptom.** In a test, a user that held its whole share of a memory pool got more for a group response, a Fetch buffer and a long poll. One
user could therefore fill those pools.

**Cause.** Only `reserve` charged the share, and `tryReserve` did not.

**Fix.** Both do.

**Cost.** A secured cluster with one user has 36 MiB instead of 48 MiB for long polls, and a quarter less for larger Fetch buffers.

**Test.** `TestReservationsThatDoNotWaitKeepToTheShareOfTheirUser` and `TestLongPollsOfOneUserDoNotEndThoseOfAnother` fail without the fix.
