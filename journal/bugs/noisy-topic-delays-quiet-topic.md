# Waiting requests pass the fair share after 8 s (open)

**Found by.** A stress test: 40 default clients offer 400 MB/s to one topic on six secured nodes, and another appends 200 records a second to a quiet topic.

**Symptom.** With all nodes on two cores and one disk, the quiet p50 was 18, 23 and 21 times its usual 13 ms. Before the limit [followed the capacity](../fair-share.md#a-capacity-that-changes), it was 27, 22 and 26 times, in alternating runs.
In one more run, with a core for the quiet client, it stayed at 13 to 33 ms for 8 s, and then at 255 to 475 ms until the overload ended.

**Cause.** A request waits at most 8 s for its turn, so that default clients do not time out. Each connection thus passes any limit with one request per 8 s, and a client with a backlog sends megabytes in each.
Once that exceeds the capacity, the limit has no effect, and its review ends it. The queueing model shows this, and passes with a wait of 80 s. That it is the cause of the real runs is inferred from their timing and sizes.

**Not tried.** The wait could continue after the response, as a throttle time, which clients observe without a timeout. A retriable refusal would cost the bytes again, and could reorder a producer without idempotence.

**Test.** `TestQuietTopicIsProtectedFromManyWaitingRequests` is an expected failure.
