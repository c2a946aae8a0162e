# Stalled disks and the catch-up throttle

Both mechanisms existed without a test. All figures are simulated time.

## Stalled disks

The plain case worked: a leader whose disk hangs under load hands over within 3.2 s. Three other tests failed on all 8 seeds.

| Fault | Cause | Fix |
| --- | --- | --- |
| A stall of the last write was never noticed. | Any completed commit cleared the timer, also with another pending. | The store derives the stall from its queue. |
| Leadership returned between syncs of 4 s each. | One completed sync ended the stall. | The node ranks below the other voters for 10 s. |
| After a leader's crash, the election took an extra term. | The stalled voter won the pre-vote and could not store its own vote. | It sends no pre-vote. |

The 10 s are a rank and not a refusal. If all disks are slow at times, a refusal would leave a drain without any successor.

## The throttle

It began at 64 MiB/s and halved with each miss. For producers at 4 MB/s and a copy at 1.5 MB/s, the first five misses
would have had no effect, while each round grew 2.7-fold. It now begins at half of the measured rate. That case then takes two
misses and 59 s. It also appended all waiting proposals at once and paused in proportion, so 10 MiB at the lowest rate
meant a timeout. Bursts of 10 ms keep every pause of the test under 100 ms.

With retention, a slow copy never completes a round: the oldest file is gone before its turn. Nothing is installed, so
there is no miss. Without a fix the test timed out after 2 minutes.

| Option | Verdict |
| --- | --- |
| The leader throttles when a catch-up lasts longer than retention | It cannot tell a slow copy from one that waits for admission. |
| Install a checkpoint without the oldest files | Replicas would differ in their start offset. |
| **The receiver asks when its gap stops shrinking** | Chosen. With 2 s of retention, the replica was current 20 s after the first request. |

The floor stays at 1 MiB/s, so a copy that is slower than that, and than the producers, still never ends.
