# How long requests wait for a leader transfer

Requests waited 400 ms from the moment when a transfer began to refuse proposals, and that phase may last 500 ms. In a simulated
cluster with 450 ms of delay, an appended proposal failed with an unknown outcome 50 ms before it committed.

| Option | Objection |
| --- | --- |
| One hold of 900 ms | A partition without a quorum would delay the others on a connection for 500 ms more. |
| A transfer timeout below 400 ms | More transfers fail on slow links, and the election still has no time. |
| No hold deadline during a transfer | A leader that is being removed would refuse as soon as it steps down, without naming its successor. |
| **The transfer's deadline plus the longest first election** | None found. An election alone still holds for 400 ms. |

Four timeouts of 1 s must exceed the resulting 900 ms, and tests now compare them: the shortest Produce timeout, the wait of
Metadata for an election, and the forwarder's leader search and read confirmation. Reads continue during a transfer, so the
250 ms of a Fetch's first confirmation need not.
