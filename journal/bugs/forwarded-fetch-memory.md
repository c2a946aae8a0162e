# Forwarded Fetches of a large batch took 2.9 GiB

**Found by.** An independent tester (a model), in the area stress.

**Symptom.** 192 requests for a batch of 16 MB aborted the leader.

**Cause.** Each reserved 1 MiB but could receive a whole batch, and the leader checked its send queue only on arrival.

**Fix.** The leader returns only the size of a larger batch, and the origin asks again with that reservation. The leader also checks all
send queues after each read, which protects it from older origins.

**Cost.** A forwarded batch above the request's share of 1 MiB takes two round trips and two reads.

**Test.** `TestBatchAboveTheLimitIsReturnedOnlyWithAReservation` fails without the fix. The tester's reproduction held in 3 of 3 runs. The
leader peaked at 554 MiB, and origins at 239 MiB.
