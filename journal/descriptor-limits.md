# Dividing the limit on open files

With `RLIMIT_NOFILE` at 1,024 and 1,124 idle connections, a node failed to open its next WAL file and exited, with and without
TLS (`TestIdleConnectionsBeyondTheDescriptorLimitLockOutNobody`). Its fixed limits added up to far more: 10,240 Kafka
connections, 8,192 peer connections, 512 cached segments and 256 deleted files. Admin connections, dials and the segments
of running reads had none.

| Option | Result |
| --- | --- |
| Retry storage operations after EMFILE | The node stays up, but the listeners take each free descriptor first. |
| One limit for all listeners | Idle Kafka connections lock out peers and the operator. |
| A limit per listener that refuses new connections | Idle connections lock out new clients for the idle timeout, 10 minutes. |
| Evict the connection with the oldest activity | A burst of silent connections is newer than a producer that sends once a second. |
| Evict connections without a request first, then idle ones | Chosen. |

Only the last was built. The others were rejected by reasoning.

A connection without a request is safe for 200 ms, so that a burst cannot evict a client before its request is read. The 3 s of
the TLS listener would be too long: 90 admin connections would work off a backlog of 1,124 in 36 s instead of 2.4 s (computed).

Connections without a request are evicted exclusively only while they hold an eighth of the limit. Otherwise two new clients of a
listener that is full of idle connections would evict each other.

A full listener scans its connections and asks each how long it has been idle. An ordered list would avoid the scan, but every
request would have to update it.
