# ACLs

## Problem

A role applied to all topics. Any user who could write could read everything, and a Streams application needed `admin`.

## Decisions

| Question | Choice | Rejected, and why |
| --- | --- | --- |
| The table | One sorted, immutable slice in the view. A change copies it, 1.1 MB at 20,000 rules | A B-tree like the other tables: a decision would need a dozen descents. A compiled index: rebuilding it would stall a loop |
| Revocation | A connection remembers what it was granted, and ends when a change takes one of those permissions away | A check in each queue and wait: user deletion had needed several fixes to find them all, and this reuses those. Closing all connections of the user: a denial for `*` would reset every client |
| A connection with over 16 KiB of grants | It ends at any change that narrows the rules of its user | Unbounded memory per connection |
| A stale node | It asks the controller before a denial, and waits until the answer is durable. Without an answer it refuses that resource with a code that clients retry | Letting its own rules decide, as at first: a node that was cut off for 0.5 s denied a new grant, which ends a client for good |
| A removed node | Its poll for deleted users also returns the rules | Closing its connections at each change: that defeats the handover |
| The dashboard, metrics and status | They need Describe on the cluster and on all topics and groups | Filtering them: the documents are cached for all users, and name topics in free text |
| Listing rules | Needs a rule, and not only the role `monitor` | Kafka's Describe on the cluster, which `monitor` has: it could not list users before |
| A rule that cannot match, such as the topic `events*` | Refused | Kafka accepts it, so a mistyped denial protects nothing |

## Measurements

`BenchmarkAuthorize`, on a busy machine. The first request of a connection for a topic takes 0.1 µs without rules, and 3.5 µs with 20,000 for that user.
Each later one takes 60 and 63 ns, including both checks for a revocation.

In CPU profiles of three nodes under `churnlog bench --partitions 12 --rate 5000 --value-size 100`, the ACL checks and their revocation took 1.0% of the samples
for the role `write` without rules, and 1.1% for a `restricted` user with 20,000. Each figure is one run of 30 s on a busy machine.
