# Commands while a node is paused

## Problem

After SIGSTOP to a node, `append` was reported to take 20 to 41 s, although its partitions had new leaders within 2 s. franz-go sends
nothing to a new leader until its request to the old one has ended, which takes 20 s for Produce and 10 s for other requests. The kernel of a paused
process still accepts connections, so each later request that picks the node costs another 10 s.

## Options

Only the last was built.

| Option | Consequence |
| --- | --- |
| Short request timeouts, as in `bench --request-timeout` | A batch that needs longer, on a slow link or disk, is repeated until the command fails. |
| A short dial timeout | It has no effect on a paused process without TLS. |
| Poll Metadata for brokers that disappear | The poll must avoid the paused node too, and a seed address need not be an advertised one. |
| Probe the broker of a blocked connection on another connection | A slow request to a responsive node is never aborted. |

The probe stays open for up to 10 s after it is late, and dials fail at once meanwhile. The first draft had one adaptive timeout for all
addresses, set from the last probe's latency. A node that resumes after 5 s would then have delayed the detection of the next pause of any node.
The timeout is now per address and at most doubles.

## Result

Five nodes on a shared, busy 8-core machine. Each command started right after SIGSTOP to the first of its two addresses.

| Command | Duration |
| --- | --- |
| `append`, 5 runs | 1.6 s, and once 2.6 s |
| `read`, 5 runs | 1.6 to 1.7 s |
| 14 commands of the admin API | 2.1 to 2.3 s |
| `recover plan` | 3.1 s |
| `verify`, which retries the paused replicas for 10 s | 15 s |
| `upgrade status` | Failed after 30 s |

The last row was a fault of its own: the survey waited 20 s for every member. It now asks only live ones.

## Details: After a silent failure

`bench --dial-timeout` uses a `kgo.Dialer` that fails at once for 1 s after a timeout, so it spends that timeout only once. With
`--request-timeout 1s --dial-timeout 500ms`, the worst delay is 1.6 to 1.7 s [on 120 machines](120-machines.md#failures).

## Details: `append` and `read`

After 500 ms without a response these commands probe the node on another connection, and leave it if that gets no answer in 1 s. That timeout
doubles for a node that answers late, so slow requests and slow networks work too.
