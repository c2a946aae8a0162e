# A resumed node executed abandoned requests

Found by two independent testers (models), of request histories and of consumer groups. A client pipelined more than a paused
node's receive buffer holds, closed the connection and continued elsewhere. After the pause, its commits, trims and topic
deletions undid later ones.

**Cause.** The check for a waiting client polled for its FIN, which was queued behind the client's unsent bytes.

**Fix.** A close is visible a round trip after the node has drained the socket or written a byte. The monitor records when either
last held. If that is over 0.8 s ago and 32 KiB have arrived since, the connection refuses changes for good, and closes at the
next one. Connections that wait for `accept` during a pause count from before it.

**Rejected by reasoning.** A drained socket proves nothing until a round trip later. Testing for a full pipeline misses one large
Produce. Counting unanswered bytes would refuse every large JoinGroup that waits for a rebalance.

**Cost.** One retriable error and a reconnection for a client that still waited.

**Undetectable cases.** OffsetCommit has no deadline or sequence, and a lower commit is legitimate. A client that gives up and
keeps the connection, or whose FIN the network delays, has sent the node exactly what a waiting client sends. The same holds for
one that gives up within a second behind a full buffer, unless ordinary backpressure is to end connections.

**Tests.** `TestPauseRefusesChangesOnlyBeforeMuchInput` fails with the rule disabled.
`TestNoAPIChangesAnythingForAClientThatMayHaveLeft` covers every changing API. Both reproductions, and the variant that deletes a
topic, held in 3 of 3 runs.
