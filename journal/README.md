# Journal

Each entry records one design decision: the problem, the options with their measurements, what failed, and the choice. Sections named "Details" have
the rules and thresholds that [the manual](../docs/README.md) summarizes. [bugs/](bugs) has the cause, fix and test of each bug, and [Known issues](../docs/known-issues.md) lists the open ones.

## Consensus and recovery

- [Raft without per-group heartbeats](raft-without-heartbeats.md)
- [Confirming reads per peer](read-probes.md)
- [Reads that spare the core loop](reads-off-the-loop.md)
- [One core loop on several cores](lanes.md)
- [Huge pages for a busy node](huge-pages.md)
- [Spacing the responses to tailing consumers](fetch-delay.md)
- [Replication batches](replication-batches.md)
- [Packets and wake-ups per record](packets.md)
- [Recovering from an orderly reboot with four of five voters](reboot-rule.md)
- [Trusting unproven disks](trust-disk.md)
- [Backups from a time with one or two voters](small-configurations.md)
- [Recovering from a lost majority](disaster-recovery.md)
- [Deleting a topic without its quorum](deletion-without-quorum.md)
- [Copies that run beside their original](lineages.md)
- [Turning copies into a separate cluster](fork.md)
- [The default runtime directory](runtime-directory.md)
- [Power loss on separate machines](power-loss.md)
- [Stale acknowledgements on real processes](stale-acknowledgements.md)

## Storage

- [Storage layout: writing each payload twice or once](storage-layout.md)
- [WAL format and preallocation](wal-format.md)
- [Writing large batches once](writing-once.md)
- [What a WAL commit costs the process](wal-commit-path.md)
- [Checkpoint pacing and the old-disk proof](checkpoint-pacing.md)
- [Segment format and write-behind](segment-format.md)
- [What segments cost the appends](segment-writes.md)
- [One segment list for compaction and remote storage](segment-list.md)
- [Repairing damaged segments](segment-repair.md)
- [The page cache and direct I/O](page-cache.md)
- [Bulk work and the queue of the disk](disk-scheduling.md)
- [Refills on receivers that lack CPU time](starved-receivers.md)
- [Pacing background work by the tail](pacing-by-the-tail.md)
- [Bursts of writeback, and what the one disk can carry](writeback-bursts.md)
- [Stalls on one machine, and cold reads](cold-reads.md)
- [Full disks](full-disks.md)
- [Retention](retention.md)
- [What grows with the data on a node](volume.md)
- [Comparing replicas under load](replica-verification.md)
- [Compaction through the Raft log](compaction.md)
- [Remote storage](remote-storage.md)
- [The backends of the object store](object-store-backends.md)
- [One runner for a leader's tasks](leader-tasks.md)

## Placement and copies

- [Placement](placement.md)
- [Balance within each topic](topic-balance.md)
- [Copysets or random placement](copysets.md)
- [Few followers per leader](few-followers.md)
- [One model of load](load-model.md)
- [Leaders that follow measured stalls](stalled-leaders.md)
- [Handovers of thousands of leaders](mass-handovers.md)
- [One copy per rebuild](one-copy-per-rebuild.md)
- [Pacing the drains of a tenth of the nodes](drain-pacing.md)
- [Repair by risk, and a default replica count that grows](repair-by-risk.md)
- [Catch-up by pulling files](catch-up.md)
- [One policy for background transfers](background-transfers.md)
- [The sources of a copy, and its CPU time](copy-sources-and-cost.md)
- [Many small gaps after a short outage](small-gaps.md)
- [Stalled disks and the catch-up throttle](stalls-and-throttling.md)
- [A slow follower costs no more than a dead one](lagging-followers.md)
- [Maintenance and concurrent scripts](maintenance.md)

## Control plane and peers

- [Metadata without tombstones](metadata.md)
- [Distributing metadata and soft state](metadata-distribution.md)
- [The cost of a change in a large cluster](cost-of-a-change.md)
- [One link per node pair](peer-links.md)
- [One health state per node](node-health.md)
- [A node that clients cannot use](client-path.md)
- [From a failure to the client's new leader](failover.md)
- [Cluster time](cluster-time.md)
- [Three distant sites](distance.md)
- [Starting many empty nodes at once](mass-start.md)
- [Restart storm](restart-storm.md)
- [Growing to 1,000 nodes](growth.md)
- [Abandoned requests](abandoned-requests.md)

## Kafka clients

- [The Kafka server's request path](kafka-request-path.md)
- [Bounding the Kafka server's memory](kafka-memory.md)
- [Kafka's admin APIs](kafka-admin-apis.md)
- [Automatic creation, cluster defaults and the settings of records](kafka-settings.md)
- [A Fetch costs what has changed](fetch-sessions.md)
- [Reads in the consumer's zone](same-zone-reads.md)
- [Moving clients without their noticing](handover.md)
- [Forwarding requests to the leader](forwarding.md)
- [How long requests wait for a leader transfer](request-hold.md)
- [What slow default clients paid for a planned change](slow-clients.md)
- [The Java client and a node's exit](java-client-and-exits.md)
- [First sequences of idempotent producers](producer-sequences.md)
- [Which encodings of a batch to refuse](compression-framing.md)
- [Consumer groups](consumer-groups.md)
- [Listing consumer groups](group-listing.md)
- [Users' shares of the offset shards](user-shares.md)
- [Transactions](transactions.md)

## The process

- [One event loop, and callbacks instead of goroutines](event-loop.md)
- [Sockets on the event loop](run-to-completion.md)
- [Kafka connections on the event loop](kafka-on-the-loop.md)
- [A node on several cores](io-loops.md)
- [Coalescing the loop's wake-ups](wake-up-coalescing.md)
- [Admission: one queue, and batches that commits clock](admission.md)
- [The core loop with thousands of busy partitions](many-partitions.md)
- [Idle cost, density, restarts and failure delays](density.md)
- [One memory budget](memory-budget.md)
- [Dividing the limit on open files](descriptor-limits.md)
- [TLS without more system calls](tls-buffering.md)
- [The source tree](source-tree.md)
- [Bloat](bloat.md)

## Operation and security

- [Security from one secret](security-from-one-secret.md)
- [ACLs](acls.md)
- [Quotas, and a fair share under overload](fair-share.md)
- [Client certificates and tokens](certificates-and-tokens.md)
- [The consumer protocol](consumer-protocol.md)
- [Where commands retry and wait](admin-client.md)
- [The record format of append and read](append-and-read.md)
- [Commands while a node is paused](silent-brokers.md)
- [Cluster status](cluster-status.md)
- [Saying whether writes work](write-status.md)
- [The dashboard's data](dashboard.md)
- [Timing the stages of requests](stage-timings.md)
- [What the runbooks wait for](runbook-waits.md)
- [Upgrades and packages](upgrades.md)
- [Cluster version 4, and the end of support for running beside old releases](cluster-version-4.md)

## Measurements

- [The baseline](baseline.md)
- [Load generator: checking every record in constant memory](load-generator.md)
- [What each change to the append path gained](cluster-timings.md)
- [The slowest appends under churn](tail-under-churn.md)
- [Workloads other than the reference](breadth.md)
- [What the bug fixes cost in speed](cost-of-the-bug-fixes.md)
- [Runs behind the advice on sizes and client settings](sizing-runs.md)
- [120 machines](120-machines.md)
- [The main job on 120 machines, after the I/O loops and the model of load](main-job-after-the-io-loops.md)
- [The main job on 120 machines, beside Kafka and the third release](main-job-beside-kafka.md)
- [The main job on 120 machines, with every feature built](main-job-with-every-feature.md)
- [The dense load on many machines](dense-setup.md)
- [The main job on up to 1,000 machines](wide-setup.md)
- [Running Apache Kafka beside churnlog](kafka-comparison.md)
- [A saturated node beside Kafka, and why large batches are still written twice](node-beside-kafka.md)
- [The cost of a byte](bytes-per-second.md)
- [Comparing with Dragonboat and NATS JetStream](peers.md)

## Tests and reviews

- [The whole-node simulator](simulator.md)
- [Model checking the consensus rules](model-check.md)
- [Model checking copied data directories](copy-model.md)
- [Do the Raft tests detect a missing rule?](raft-mutation-tests.md)
- [Checking client histories of real processes](fault-harness.md)
- [Testing real clients with default settings](client-harness.md)
- [The test suites of franz-go and librdkafka](client-suites.md)
- [Fuzzing the parsers](fuzzing.md)
- [What the sweeps found after copies, clocks and node health](sweeps-with-copies-and-sick-nodes.md)
- [Independent check of the promises](independent-check.md)
- [An audit that can be repeated](audit.md)
- [The long checks of cluster version 4](checks-of-version-4.md)
- [Fault checks after the event loop, admission and one-copy rebuilds](checks-after-the-speed-work.md)
- [Checks after the bug fixes](checks-after-the-bug-fixes.md)
- [Review of changed and narrowed checks](review-of-changed-checks.md)
- [Intermittent test failures](intermittent-failures.md)
- [Review of changed tests, read probes and direct I/O](second-review.md)
- [Review of the source tree, striped catch-up, batches and disaster recovery](third-review.md)
- [Leads in the Kafka and admin APIs](leads-kafka-api.md)
- [Leads in placement that were no bugs](leads-placement.md)
- [Leads about recovery that led to no fix](leads-recovery.md)
- [Leads in storage](leads-storage.md)
- [Evidence for the guarantees](evidence.md)
- [Failure scenarios](failure-scenarios.md)
