# What the sweeps found after copies, clocks and node health

Lineages, the cluster time, request tickets and node health were built side by side, and each passed a few hundred simulator seeds. Sweeps of
their combination, and a black-box checker written from the documented promises, then found the faults below.

## Sweeps, in order

| Seeds | Failures | Main causes |
| --- | --- | --- |
| 6,445 | 29 | A failed leader reached only the leaving voter. A drill kept an address of production. |
| 7,929 | 35 | The same, and a second leader in one term: a node without a view re-created a deleted voter. |
| 5,318 | 14 | A retry reused a redeemed ticket. |
| 7,986 | 12 | A resigning leader won its own election, once a second. |
| 12,207 | 9 | The new health check demanded the impossible. |
| 53,768 | 10 | Both copies were refused. A delayed leader could not resign while a follower lagged. |
| 19,844 | 4 | A clock reading in transit formed a majority with a later jump. |
| 87,469 | 14 | A replica opened under a later node ID. A verdict outlived its node. A marker leaked. A partition was retired too early. |
| 119,116 | 1 | An outdated plan retired a partition whose move to a dead node had been aborted. |
| 111,816 | 0 | Most of these seeds were also in the previous sweep. |

Several kinds occurred once in 87,469 seeds, so a few hundred seeds prove little. Finding the cause was fast with a build of the
swept commit, but nearly every fix shifts its seed's schedule, so the evidence has to be a named test.

## The black-box checker

It starts real processes behind its own proxies, has 31 scenarios, and is not in the repository. All 18 that ran on cb59ee5 failed, and its
drill lost 4,463 of 32,322 acknowledged records there. On the new code it found:

- A drill whose copies all joined one of them captured a restarting production node.
- On six nodes, one sick node blocked every drain, because the internal groups insisted on five replicas.
- Links that were reset two seconds in three never made a node unhealthy, and drove an idle term from 2 to 28.
- The readiness probe passed on a wiped node, which had no voters yet.
- A node that changed its address twice within a second had stored only its peers' old ones.

Fault seed 6061 left a replaced original running without links, because its view predated the lineages of all its peers.
A runbook test found one more: a node in maintenance kept a leadership while the preferred leader was down.

## Checks that were narrowed

| Exemption | Reason | Risk |
| --- | --- | --- |
| No copy while a group may have two voters or fewer | A copy is an old disk, and such a group tolerates none. | A copy that replaces an unreachable original can roll back a partition with one replica. |
| No verdict on a node whose faulty links are all unused | Nothing can observe the fault. | None found. |
| No repair while a learner advances but stays 100 entries behind, with a reduced window | The simulated link cannot carry the load. | None found. |
| A partition of a deleted topic is retired without a seal if its majority is unreachable and being removed | The deletion could never finish. | Those nodes, if only cut off, can still acknowledge appends to it. |
