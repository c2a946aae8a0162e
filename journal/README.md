# Journal

Each entry records one design decision: the problem, the options with their measurements, what failed, and the choice. Sections named "Details" have
the rules and thresholds that [the manual](../docs/README.md) summarizes. The entries on single bugs are not listed.

- [120 machines](120-machines.md)
- [A Fetch costs what has changed](fetch-sessions.md)
- [A node on several cores](io-loops.md)
- [A node that clients cannot use](client-path.md)
- [A saturated node beside Kafka, and why large batches are still written twice](node-beside-kafka.md)
- [A slow follower costs no more than a dead one](lagging-followers.md)
- [ACLs](acls.md)
- [Abandoned requests](abandoned-requests.md)
- [Admission: one queue, and batches that commits clock](admission.md)
- [An audit that can be repeated](audit.md)
- [Automatic creation, cluster defaults and the settings of records](kafka-settings.md)
- [Backups from a time with one or two voters](small-configurations.md)
- [Balance within each topic](topic-balance.md)
- [Bloat](bloat.md)
- [Bounding the Kafka server's memory](kafka-memory.md)
- [Bulk work and the queue of the disk](disk-scheduling.md)
- [Catch-up by pulling files](catch-up.md)
- [Checking client histories of real processes](fault-harness.md)
- [Checkpoint pacing and the old-disk proof](checkpoint-pacing.md)
- [Checks after the bug fixes](checks-after-the-bug-fixes.md)
- [Cluster status](cluster-status.md)
- [Cluster time](cluster-time.md)
- [Cluster version 4, and the end of support for running beside old releases](cluster-version-4.md)
- [Coalescing the loop's wake-ups](wake-up-coalescing.md)
- [Commands while a node is paused](silent-brokers.md)
- [Compaction through the Raft log](compaction.md)
- [Comparing replicas under load](replica-verification.md)
- [Comparing with Dragonboat and NATS JetStream](peers.md)
- [Confirming reads per peer](read-probes.md)
- [Consumer groups](consumer-groups.md)
- [Copies that run beside their original](lineages.md)
- [Copysets or random placement](copysets.md)
- [Deleting a topic without its quorum](deletion-without-quorum.md)
- [Distributing metadata and soft state](metadata-distribution.md)
- [Dividing the limit on open files](descriptor-limits.md)
- [Do the Raft tests detect a missing rule?](raft-mutation-tests.md)
- [Evidence for the guarantees](evidence.md)
- [Failure scenarios](failure-scenarios.md)
- [Fault checks after the event loop, admission and one-copy rebuilds](checks-after-the-speed-work.md)
- [Few followers per leader](few-followers.md)
- [First sequences of idempotent producers](producer-sequences.md)
- [Forwarding requests to the leader](forwarding.md)
- [From a failure to the client's new leader](failover.md)
- [Full disks](full-disks.md)
- [Fuzzing the parsers](fuzzing.md)
- [Growing to 1,000 nodes](growth.md)
- [How long requests wait for a leader transfer](request-hold.md)
- [Idle cost, density, restarts and failure delays](density.md)
- [Independent check of the promises](independent-check.md)
- [Kafka connections on the event loop](kafka-on-the-loop.md)
- [Kafka's admin APIs](kafka-admin-apis.md)
- [Leaders that follow measured stalls](stalled-leaders.md)
- [Leads about recovery that led to no fix](leads-recovery.md)
- [Leads in placement that were no bugs](leads-placement.md)
- [Leads in storage](leads-storage.md)
- [Leads in the Kafka and admin APIs](leads-kafka-api.md)
- [Listing consumer groups](group-listing.md)
- [Load generator: checking every record in constant memory](load-generator.md)
- [Maintenance and concurrent scripts](maintenance.md)
- [Many small gaps after a short outage](small-gaps.md)
- [Metadata without tombstones](metadata.md)
- [Model checking copied data directories](copy-model.md)
- [Model checking the consensus rules](model-check.md)
- [Moving clients without their noticing](handover.md)
- [One copy per rebuild](one-copy-per-rebuild.md)
- [One event loop, and callbacks instead of goroutines](event-loop.md)
- [One health state per node](node-health.md)
- [One link per node pair](peer-links.md)
- [One memory budget](memory-budget.md)
- [One model of load](load-model.md)
- [One policy for background transfers](background-transfers.md)
- [One runner for a leader's tasks](leader-tasks.md)
- [One segment list for compaction and remote storage](segment-list.md)
- [Placement](placement.md)
- [Power loss on separate machines](power-loss.md)
- [Raft without per-group heartbeats](raft-without-heartbeats.md)
- [Recovering from a lost majority](disaster-recovery.md)
- [Recovering from an orderly reboot with four of five voters](reboot-rule.md)
- [Remote storage](remote-storage.md)
- [Repair by risk, and a default replica count that grows](repair-by-risk.md)
- [Repairing damaged segments](segment-repair.md)
- [Replication batches](replication-batches.md)
- [Restart storm](restart-storm.md)
- [Retention](retention.md)
- [Review of changed and narrowed checks](review-of-changed-checks.md)
- [Review of changed tests, read probes and direct I/O](second-review.md)
- [Review of the source tree, striped catch-up, batches and disaster recovery](third-review.md)
- [Running Apache Kafka beside churnlog](kafka-comparison.md)
- [Saying whether writes work](write-status.md)
- [Security from one secret](security-from-one-secret.md)
- [Segment format and write-behind](segment-format.md)
- [Sockets on the event loop](run-to-completion.md)
- [Stale acknowledgements on real processes](stale-acknowledgements.md)
- [Stalled disks and the catch-up throttle](stalls-and-throttling.md)
- [Stalls on one machine, and cold reads](cold-reads.md)
- [Starting many empty nodes at once](mass-start.md)
- [Storage layout: writing each payload twice or once](storage-layout.md)
- [TLS without more system calls](tls-buffering.md)
- [Testing real clients with default settings](client-harness.md)
- [The Java client and a node's exit](java-client-and-exits.md)
- [The Kafka server's request path](kafka-request-path.md)
- [The backends of the object store](object-store-backends.md)
- [The baseline](baseline.md)
- [The core loop with thousands of busy partitions](many-partitions.md)
- [The cost of a change in a large cluster](cost-of-a-change.md)
- [The dashboard's data](dashboard.md)
- [The default runtime directory](runtime-directory.md)
- [The main job on 120 machines, after the I/O loops and the model of load](brief-setup-after-the-io-loops.md)
- [The main job on 120 machines, beside Kafka and the third release](brief-setup-beside-kafka.md)
- [The page cache and direct I/O](page-cache.md)
- [The record format of append and read](append-and-read.md)
- [The slowest appends under churn](tail-under-churn.md)
- [The source tree](source-tree.md)
- [The sources of a copy, and its CPU time](copy-sources-and-cost.md)
- [The whole-node simulator](simulator.md)
- [Three distant sites](distance.md)
- [Timing the stages of requests](stage-timings.md)
- [Transactions](transactions.md)
- [Trusting unproven disks](trust-disk.md)
- [Turning copies into a separate cluster](fork.md)
- [Upgrades and packages](upgrades.md)
- [Users' shares of the offset shards](user-shares.md)
- [WAL format and preallocation](wal-format.md)
- [What a WAL commit costs the process](wal-commit-path.md)
- [What each change to the append path gained](cluster-timings.md)
- [What grows with the data on a node](volume.md)
- [What segments cost the appends](segment-writes.md)
- [What slow default clients paid for a planned change](slow-clients.md)
- [What the bug fixes cost in speed](cost-of-the-bug-fixes.md)
- [What the runbooks wait for](runbook-waits.md)
- [What the sweeps found after copies, clocks and node health](sweeps-with-copies-and-sick-nodes.md)
- [Where commands retry and wait](admin-client.md)
- [Which encodings of a batch to refuse](compression-framing.md)
- [Workloads other than the reference](breadth.md)
