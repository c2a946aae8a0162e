# A node that clients cannot use

**Problem.** Health observed only peers. A node whose responses to clients were all dropped kept leading, and its partitions were unusable until the fault ended.

| Evidence | Verdict |
| --- | --- |
| Peers probe the Kafka address | They take another path than clients do. |
| A write that blocks | Small responses never fill the socket buffer, and a client that stops reading looks the same. |
| The kernel's retransmission count | It misses packets that the node's own queue drops, which TCP treats as unsent. |
| **Unacknowledged bytes while the client's window is open** | Chosen. The others were rejected by reasoning. |

Each strand samples 64 connections once a second, so the cost does not grow with their number. Producers and other connections are counted apart,
because one client may have one of each.

The evidence ends with its connections, and clients that cannot connect leave none. A timeout would therefore return the leaders to a node that is still unusable, and never
notice. The state ends only with a delivered response. The price is a node that leads nothing until some client happens to ask it for metadata.

The state is `link-faulty` with its own reason. A new value would count as failed on nodes of the previous release.

**Result.** Six real nodes, four default franz-go clients, and all packets from one node's Kafka port dropped for 30 s: the node led nothing afterward, and the worst append
took 20.3, 30.3 and 31.1 s in three runs, against an aim of 25 s. The first 20 s are the clients' request timeout, which no server can shorten for a request in flight.
The rest equals franz-go's dial timeout, so the client probably asked the same node for metadata.

**Moving franz-go earlier.** It aborts its requests to a broker that Metadata omits, but asks only after an error. So the other nodes omit such a node for 30 s, and refuse one batch of each
franz-go connection. The omission must end, because only a client can show the recovery.

| Change | Worst append of four clients, s |
| --- | --- |
| Omission and refusal | 22.4, 30.3, 30.3, 30.6. The diagnosis took 17 s |
| **Also 3 s instead of 10 s for a loss that continues** | 10.4, 11.2, 11.4, 12.5; 30.4, 30.5, 31.9 |

In the two slow runs that were traced, one client sent its refresh to the faulty node, as one in six does, and dialed it twice for 10 s. The fault ended first. No response can steer that choice.
A hint could replace the broker's address, but franz-go accepts one only with a newer leader epoch, which a healthy partition does not have. So 25 s for every client needs a diagnosis within 5 s, and
that would blame nodes for ordinary retransmissions. Three later runs took 16.2, 31.5 and 31.5 s.

**Logins.** A related livelock: after a restart, 3,000 clients at a round trip of 800 ms each needed 3.2 s to log in, and were evicted after 3 s. The older half of the 1,024
pending logins is now exempt, so some always finish. All were connected 17 s after the restart, with 2,625 evictions, in one run. A longer timeout for all would have let
silent connections hold every slot three times as long.
