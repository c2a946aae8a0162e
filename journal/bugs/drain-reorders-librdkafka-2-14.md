# A drain reordered the records of librdkafka 2.14

**Found by.** An independent tester (a model), in the area clients.

**Symptom.** A default producer's later records preceded earlier ones.

**Cause.** After one refusal the client moves all partitions, while the old leader still holds earlier batches. They have no sequences to
check.

**Fix.** Its batches are forwarded unless they are idempotent, so a drain causes no refresh. Its periodic refresh, or the one after an exit,
can still pass a forwarded batch (unsequenced-batch-overtakes-retry.md).

**Cost.** An extra hop for up to 5 minutes after a leader change. In 21 restarts at 400 records/s on a busy machine, the worst
acknowledgement took 1,016 ms, against 151 ms with c7eabd0. Neither run reordered this client's records.

**Regression.** A leader hint in the success of its last pending batch brought the symptom back: the node cannot see a batch that is on the wire or in the client's queue.
The tester's reproduction failed in 7 of 9 runs with that hint, and in 0 of 4 on 00061e2. Such a producer gets no hint again, and a stalled leader keeps its partitions.
The reproduction then held in 3 of 3 runs, with 106 drains.

**Test.** `TestLibrdkafkaIsForwardedAndToldTheLeaderOnlyWithIdempotence` fails without the fix.
