# Saying whether writes work

With every disk over the limit, every append was refused while the status was healthy: each group had a leader and all its
voters. The dashboard's chart showed the refusals as fast requests.

| Option | Objection |
| --- | --- |
| Any full disk makes the cluster unhealthy | One full follower stops no append, and scripts that wait for `healthy` would stall. |
| The controller derives refusals from the reported disk usage | It would repeat the leader's rule, and usage shows neither hysteresis nor a quota. |
| Each leader reports the result of its own rule in the poll | Chosen. |
| `available` also requires space | It is documented as "every group has a leader", and reads still work. |

`available` also turns false when only the controller lacks a leader, although appends then work. So the status has a separate
answer about writes, which counts only the partitions of users' topics. Without a controller leader, a node knows about the
space of only the partitions that it leads, and says that the answer is its own knowledge.

No command that frees space waits for `healthy`, and neither does a stop check.

The chart leaves out requests that appended nothing, and marks refused batches separately. The Prometheus histogram keeps all
requests, because its alert must see those that time out.
