# Repair by risk, and a default replica count that grows

**Problem.** Nine nodes in three zones held 400 partitions x 3. One was killed every 20 s, and an empty node joined under a new name. After six
losses, 89 and 208 partitions had no copy in two runs, because every repair waited five minutes.

## Options

| Option | Verdict |
| --- | --- |
| A short `--dead-node-timeout` | Survives the series, but every reboot copies a whole node, also for groups of five. |
| Copy early, and promote the learner only after the timeout | The next loss still stops the group: a learner has no vote. |
| Repair every group at risk after 10 s | A small group finishes in milliseconds, so a rolling restart with 10 s per node would change every voter. |
| **The same, unless the node is expected back** | Chosen. |

A node is expected back if it announced its exit, if no running process has ever heard of it (soft state does not survive a restart of all nodes),
or if it was down during an outage. A spot instance also gets SIGTERM, so a join into its zone overrides that. One join replaces one node, or a single
join would end the delay for a whole outage.

## What failed first

| Attempt | Symptom | Fix |
| --- | --- | --- |
| Read the exit announcement at each plan | A returning node's new presence arrives before it is live. For that moment it had been down for 20 s without notice. | The controller latches the evidence. |
| Any join within 3 s before the loss is a replacement | The nodes of a new cluster replaced each other. | The lost node must not have reported since the join. |
| A `delayed` node is lost too | A node that joins with 2 s of delay never kept a replica. | It still votes, so it waits for the timeout. |
| Every join may be a replacement | The join that ends a rebuild emptied a node of its zone that was only restarting. | A live node's removal reserves the next join of its zone for 10 minutes. |
| Any open repair shows a new controller leader that its source is lost | A drain replaces a down voter first, and so emptied a restarting node. | A repair beside a draining voter is no evidence. |
| Balance may move the controller leader's own replica | With real processes, in 2 of 6 runs, the refill of the replacement changed the leader, and the new one knew of no replacement. | That replica is never donated. Other changes of the leader still lost a quorum in 5 of 25 seeds, so every node now remembers recent joins. |

Groups of five tolerate a lost node, so lost nodes would accumulate until they count as an outage, which delays all repair. Several lost nodes are therefore
dead from a sixth of the cluster.

## Rates

Nine losses in the simulator, every other one the controller leader, with 24 partitions of 3 and of 5 replicas (`TestDefaultsSurviveASeriesOfLosses`).

| Power losses, three seeds each | Survived | Lost a quorum |
| --- | --- | --- |
| 9 nodes, each replaced at once | One per 5 s | One per 4 s |
| 18 nodes, none replaced | One per 12 s | One per 11 s |

Both replica counts gave the same limits.

With real processes, nine nodes and 400 partitions of 3 and of 5 replicas survived nine kills at one per 6 s, each with a replacement. No send failed, and every
record was read back.
The data was small. The time to copy a node's data adds to each interval.

**Changed test.** The restart storm killed two nodes about 15 s before the restart, so that their replicas would lag. Those are now repaired, which left the
nodes empty, and their refill counted as moves of the restart. The two now exit in order. The nodes that lag only briefly are still killed, and the checks are the same.

**Limits.** Machines that exit in order, one after another, and get no replacement look like a rolling restart, and keep the five minutes.

## Dense nodes

A node with 25,000 replicas was killed, and started again after 15 s. It was live after 20 s, and by then 4,000 to 7,800 of its replicas had been repaired elsewhere.
Balance moved each back, so the cluster was healthy after 37 to 148 s. It had taken 13 s while plans were slower. The transfers of the other nodes summed to those of the returning one, which showed the cause.

| Option | Verdict |
| --- | --- |
| Do not count moves for balance against health | The copies remain, and a rolling restart would stop the next node during them. |
| Start at 10 s, at a low rate | Protects few groups, and still moves hundreds twice. |
| **Wait as long as the repair would take, 2 ms per replica** | Chosen. It at most doubles the time at risk, changes nothing up to 5,000 replicas, and ends with a second failure. |

On five cores of a busy machine, no replica moved afterward, and the cluster was healthy after 45, 6.8, 10.6, 18.1 and 14.6 s. The first of those runs overlapped a checkpoint of all replicas, and was not traced.

## The default replica count

A topic that was created on one node kept one replica. It now follows the number of nodes up to 3. Two replicas tolerate no failure, but they survive the
loss of a disk, and the internal groups already do the same. Growth that is final at two would refuse the usual replacement of a single machine (add one,
remove the other), so the count may return to its first value until it has reached 3.

Topics of earlier releases are left alone: their rows do not say whether a count of 1 was chosen, and growing one that was would triple its disk usage.

## Details: Moves beside a down voter

A joint configuration cannot be aborted. So a move that keeps a down voter, and removes none, must result in voters that tolerate one more failure.
A group of five with one voter down satisfies that, and a group of three does not. Growth is judged by its final size.

| Move that violates the rule | Response |
| --- | --- |
| It only improves the balance | It is not opened. |
| It is required | After 10 s of downtime, the down voter is replaced or dropped first. A voter in maintenance is awaited, and an internal group keeps three live voters. |
| It is open | The copy continues, but the leader enters no joint configuration. It is aborted after 30 s of downtime. |
