package node

import (
	"context"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/api/kafka"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core"
	"github.com/churnlog/churnlog/internal/core/control/cluster"
	"github.com/churnlog/churnlog/internal/core/control/clustertime"
	"github.com/churnlog/churnlog/internal/core/data/catchup"
	"github.com/churnlog/churnlog/internal/core/data/repair"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/peer/transport"
	"github.com/churnlog/churnlog/internal/core/service/coordinator"
	"github.com/churnlog/churnlog/internal/core/service/forward"
	"github.com/churnlog/churnlog/internal/core/storage"
	"github.com/churnlog/churnlog/internal/core/storage/segment"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
	"github.com/churnlog/churnlog/internal/platform/logging"
)

const (
	metricPrefix   = "churnlog_"
	collectTimeout = 5 * time.Second
)

func (n *node) newMetricsHandler() http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(
		collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		collector{n},
		clusterCollector{n},
		timingCollector{n},
		tenantCollector{n, admin.NewLagMeter(n.loop, n.core)},
	)
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{})
}

// collector reads the components' counters at each scrape. It keeps no state, so no
// series outlives its subject. docs/metrics.md lists them all.
type collector struct{ node *node }

// Describe implements prometheus.Collector. It declares nothing in advance.
func (collector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c collector) Collect(output chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), collectTimeout)
	defer cancel()
	components := c.node.core
	samples, err := sched.Await(ctx, c.node.loop, func(done func(sampleList, error)) {
		var samples sampleList
		samples.addReplicas(components.Host.GetStats())
		samples.addMemory(c.node, &components.ProducerMemory)
		samples.addReplicaHealth(components.Host.CountUnhealthyReplicas())
		samples.addStorage(components.Store.GetStats(), components.Store.GetUsage())
		samples.addSegments(components.Segments.GetStats())
		samples.addTransport(components.Transport.GetStats())
		samples.addForwarding(components.Router.GetStats())
		samples.addCatchUp(components.CatchUp.GetStats())
		samples.addRefills(components.GetRefillStats())
		samples.addRepair(components.Repair.GetStats())
		samples.addCompaction(components.Compaction.GetStats())
		samples.addRemoteStorage(components.Remote.GetStats(), components.RemoteCollector.CountDeletedObjects())
		samples.addCluster(components.Agent.GetStats())
		samples.addClock(components.Clock)
		samples.addConsumerGroups(components.Groups.GetStats())
		samples.addTransactions(components.Transactions.GetStats())
		done(samples, nil)
	})
	if err != nil {
		output <- prometheus.NewInvalidMetric(prometheus.NewInvalidDesc(err), err)
		return
	}
	kafkaStats := c.node.kafka.GetStats()
	samples.addKafka(kafkaStats)
	samples.addLogs(c.node.logLimiter.GetStats())
	samples.addIdentity(c.node)
	samples.sendAll(output)
	output <- newHistogram("kafka_produce_duration_seconds", kafkaStats.ProduceLatencies, "Time from the decoding of a Produce request to its response.", nil)
}

func (l *sampleList) addIdentity(n *node) {
	*l = append(*l,
		newGauge("node_info", 1, "The name, zone and release of this node.").
			addLabel("node_name", n.config.Name).addLabel("zone", n.config.Zone).addLabel("release", version.GetRelease()),
		newGauge("node_id", uint64(n.core.Agent.GetNodeID()), "The incarnation of this node, or 0 until it has joined."),
		newFlag("node_ready", n.core.Agent.IsReady(), "1 if this node is a member that hosts its replicas."),
	)
}

func (l *sampleList) addReplicas(stats replica.Stats) {
	*l = append(*l,
		newGauge("replicas", stats.ReplicaCount, "Replicas on this node."),
		newGauge("leaders", stats.LeaderCount, "Groups that this node leads."),
		newGauge("throttled_groups", stats.ThrottledGroupCount, "Groups whose append rate this node limits so that a catch-up can finish."),
		newFlag("slow", stats.IsSlow, "1 if this node avoids leadership because it committed much more slowly than its peers."),
		newFlag("disk_degraded", stats.IsDiskDegraded, "1 if this node avoids leadership because its disk was recently stalled or faulty."),
		newGauge("stalled_ratio", stats.Stalls.StalledFraction, "Fraction of the last 2 s for which the core loop ran late; 0 without appends."),
		newCounter("stall_handovers_total", stats.Stalls.HandoverCount, "Leader transfers that this node started because it stalled more than a follower."),
		newGauge("raft_log_bytes", stats.LogBytes, "Size of the Raft entries in memory."),
		newCounter("raft_proposals_total", stats.ProposalCount, "Commands proposed on this node."),
		newCounter("raft_failed_proposals_total", stats.FailedProposalCount, "Proposals that were refused or whose outcome is unknown."),
		newCounter("raft_append_queue_seconds_total", stats.AppendQueueTime.Seconds(), "Time that committed appends waited for their admission to the log."),
		newCounter("raft_append_service_seconds_total", stats.AppendServiceTime.Seconds(), "Time from the admission of appends to their commit."),
		newCounter("raft_applied_entries_total", stats.AppliedEntryCount, "Entries applied by this node's replicas."),
		newCounter("raft_read_rounds_total", stats.ReadRoundCount, "Rounds that confirmed the leadership of a single group for reads."),
		newCounter("raft_forks_total", stats.ForkCount, "Times that the core loop ran its replicas on several cores."),
		newCounter("raft_read_probes_total", stats.ReadProbeCount, "Probes that asked a peer to confirm all leaderships for reads."),
		newCounter("raft_elections_won_total", stats.ElectionWinCount, "Terms in which a replica began to serve as leader."),
		newCounter("raft_leader_transfers_total", stats.LeaderTransferCount, "Leader transfers that this node started."),
		newCounter("raft_stale_messages_total", stats.StaleMessageCount, "Messages dropped because they name an earlier incarnation or session."),
		newCounter("raft_append_rejections_total", stats.AppendRejectionCount, "Rejections that this node's replicas sent for appends that did not match their logs."),
		newCounter("raft_dropped_messages_total", stats.DroppedMessageCount, "Messages dropped for lack of a link, buffer space or a replica."),
	)
}

func (l *sampleList) addReplicaHealth(counts replica.UnhealthyCounts) {
	*l = append(*l,
		newGauge("leaderless_replicas", counts.LeaderlessCount, "Voters on this node that know no leader."),
		newGauge("recovering_replicas", counts.RecoveringCount, "Voters on this node that have no proof that their disk is current."),
	)
}

func (l *sampleList) addClock(clock *clustertime.Clock) {
	*l = append(*l,
		newGauge("clock_skew_seconds", clock.GetSkew().Seconds(), "How far this machine's clock is ahead of the cluster time; negative if it is behind."),
		newFlag("clock_agreed", !clock.GetAgreedTime().IsZero(), "1 if this node knows the cluster time. Otherwise it expires nothing by time."),
	)
}

func (l *sampleList) addLogs(stats logging.Stats) {
	*l = append(*l,
		newCounter("log_warnings_total", stats.WarningCount, "Log records of level WARN, suppressed ones included."),
		newCounter("log_errors_total", stats.ErrorCount, "Log records of level ERROR, suppressed ones included."),
		newCounter("log_suppressed_records_total", stats.SuppressedCount, "Log records that the rate limit suppressed."),
	)
}

func (l *sampleList) addStorage(stats storage.Stats, usage vfs.Usage) {
	*l = append(*l,
		newGauge("disk_size_bytes", usage.TotalBytes, "Size of the data volume."),
		newGauge("disk_available_bytes", usage.AvailableBytes, "Free space on the data volume."),
		newGauge("disk_level", int(stats.DiskLevel), "0 with free space, 1 if the data volume is full, 2 if it is exhausted."),
		newGauge("wal_retained_bytes", stats.RetainedBytes, "Part of the WAL that a restart would replay."),
		newGauge("wal_queued_bytes", stats.QueuedBytes, "WAL bytes that are not durable yet."),
		newCounter("wal_syncs_total", stats.WAL.SyncCount, "Group commits."),
		newCounter("wal_allocating_syncs_total", stats.WAL.AllocatingSyncCount, "Group commits beyond preallocated space."),
		newCounter("wal_sync_seconds_total", stats.WAL.SyncDuration.Seconds(), "Time spent in group commits."),
		newCounter("wal_written_bytes_total", stats.WAL.WrittenBytes, "Bytes written by group commits."),
		newCounter("checkpoints_total", stats.CheckpointCount, "Checkpoints of replicas."),
	)
}

func (l *sampleList) addSegments(stats segment.Stats) {
	*l = append(*l,
		newGauge("segment_unwritten_bytes", stats.UnwrittenBytes, "Applied bytes that only memory and the WAL hold."),
		newGauge("segment_buffered_bytes", stats.BufferedBytes, "Memory of the segment write buffers."),
		newGauge("segment_open_files", stats.OpenFileCount, "Cached descriptors of segment files."),
		newCounter("segment_writes_total", stats.WriteCount, "Writes to segment files."),
		newCounter("segment_written_bytes_total", stats.WrittenBytes, "Bytes written to segment files."),
		newCounter("segment_syncs_total", stats.SyncCount, "Syncs of segment files."),
		newCounter("segment_corruptions_total", stats.CorruptionCount, "Reads that found a damaged segment."),
	)
}

func (l *sampleList) addTransport(stats transport.Stats) {
	*l = append(*l,
		newGauge("peers", stats.PeerCount, "Nodes for which the transport holds state."),
		newGauge("peer_links", stats.LinkCount, "Links that are up."),
		newGauge("peer_connections", stats.ConnectionCount, "Peer connections of all kinds."),
		newGauge("peer_queued_bytes", stats.QueuedBytes, "Bytes that wait for a link."),
		newCounter("peer_sent_frames_total", stats.SentFrameCount, "Frames sent on links."),
		newCounter("peer_sent_bytes_total", stats.SentBytes, "Bytes sent on links."),
		newCounter("peer_received_frames_total", stats.ReceivedFrameCount, "Frames received on links."),
		newCounter("peer_received_bytes_total", stats.ReceivedBytes, "Bytes received on links."),
		newCounter("peer_overflowed_messages_total", stats.DroppedMessageCount, "Messages dropped because a link was over its byte bound."),
		newCounter("peer_dials_total", stats.DialCount, "Attempts to connect to a peer."),
		newCounter("peer_link_losses_total", stats.LinkLossCount, "Links that went down."),
		newCounter("peer_refused_handshakes_total", stats.RefusedHandshakeCount, "Handshakes that were refused."),
	)
}

func (l *sampleList) addForwarding(stats forward.Stats) {
	*l = append(*l,
		newGauge("forwarding_connections", stats.ChannelCount+stats.SessionCount, "Forwarding connections to and from other nodes."),
		newGauge("forwarding_served_bytes", stats.ServedBytes, "Memory of the unanswered requests that other nodes have forwarded."),
		newCounter("forwarded_proposals_total", stats.ForwardedProposalCount, "Proposals that this node sent to another node for its clients."),
		newCounter("forwarded_reads_total", stats.ForwardedReadCount, "Partition reads that this node sent to another node for its clients."),
	)
}

func (l *sampleList) addCatchUp(stats catchup.Stats) {
	*l = append(*l,
		newGauge("catchup_transfers", stats.TransferCount, "Replicas of this node that are catching up."),
		newGauge("catchup_waiting_transfers", stats.WaitingTransferCount, "Transfers that wait for admission."),
		newGauge("catchup_remaining_bytes", stats.RemainingBytes, "Bytes that the current rounds have yet to request."),
		newCounter("catchup_completed_transfers_total", stats.CompletedTransferCount, "Transfers that ended with a checkpoint."),
		newCounter("catchup_rounds_total", stats.RoundCount, "Rounds of transfers."),
		newCounter("catchup_failed_rounds_total", stats.FailedRoundCount, "Rounds that failed and were retried."),
		newCounter("catchup_received_bytes_total", stats.ReceivedBytes, "File bytes copied to this node."),
		newCounter("catchup_sent_bytes_total", stats.SentBytes, "File bytes copied from this node."),
	)
}

func (l *sampleList) addRefills(stats core.RefillStats) {
	*l = append(*l,
		newFlag("refilling", stats.IsRefilling, "1 while moves fill this node after it joined or was undrained."),
		newCounter("refills_total", stats.CompletedCount, "Refills of this node whose last move has finished."),
		newCounter("refill_bytes_total", stats.CopiedBytes, "File bytes copied during those refills."),
		newCounter("refill_seconds_total", stats.Duration.Seconds(), "Duration of those refills. That of a new node counts from the process start."),
	)
}

func (l *sampleList) addRepair(stats repair.Stats) {
	*l = append(*l,
		newGauge("repair_damaged_files", stats.DamagedFileCount, "Files that are known to be damaged and are not repaired yet."),
		newCounter("repair_files_total", stats.RepairedFileCount, "Files that were repaired from other replicas."),
		newCounter("repair_bytes_total", stats.RepairedBytes, "Bytes that repairs fetched and wrote."),
		newCounter("repair_failed_chunks_total", stats.FailedChunkCount, "Attempts that found no intact copy of a chunk or could not write it."),
		newCounter("scrub_bytes_total", stats.ScrubbedBytes, "Bytes that the background scrub read."),
		newCounter("scrub_passes_total", stats.ScrubPassCount, "Scrub passes that this process completed."),
		newGauge("scrub_last_pass_timestamp_seconds", max(stats.LastScrubTime.Unix(), 0), "Unix time at which a scrub pass last ended, or 0."),
	)
}

func (l *sampleList) addCluster(stats cluster.Stats) {
	*l = append(*l,
		newGauge("metadata_version", stats.ViewVersion, "Version of this node's metadata view."),
		newGauge("metadata_age_seconds", stats.ViewAge.Seconds(), "Time since this node's metadata view last advanced."),
		newGauge("metadata_watchers", stats.WatcherCount, "Nodes that get their metadata from this one."),
		newCounter("metadata_source_changes_total", stats.SourceChangeCount, "Changes of this node's metadata source."),
		newCounter("metadata_full_views_total", stats.ReceivedFullViewCount, "Views received whole instead of as deltas."),
		newFlag("controller_leader", stats.IsControllerLeader, "1 if this node leads the controller group."),
		newFlag("controller_contact", stats.HasControllerContact, "1 if this node has recent news from the controller leader."),
	)
}

func (l *sampleList) addConsumerGroups(stats coordinator.Stats) {
	*l = append(*l,
		newGauge("consumer_groups", stats.GroupCount, "Consumer groups in the shards that this node leads."),
		newGauge("consumer_group_members", stats.MemberCount, "Members of the consumer groups in the shards that this node leads."),
		newGauge("consumer_group_offsets", stats.OffsetCount, "Committed offsets in the shards that this node leads."),
		newGauge("consumer_group_shard_usage_ratio", stats.MaxShardUsage, "Size of the largest shard that this node leads. From 1 it may refuse new groups and offsets."),
		newCounter("consumer_group_rebalances_total", stats.RebalanceCount, "Generations that started while this node led their shard."),
		newCounter("consumer_group_expired_members_total", stats.ExpiredMemberCount, "Members that were removed after their session timeout."),
	)
}

func (l *sampleList) addKafka(stats kafka.Stats) {
	*l = append(*l,
		newGauge("kafka_connections", stats.ConnectionCount, "Client connections."),
		newGauge("kafka_request_memory_bytes", stats.RequestMemoryBytes, "Memory reserved for requests."),
		newGauge("kafka_response_memory_bytes", stats.ResponseMemoryBytes, "Memory reserved for responses."),
		newCounter("kafka_produced_bytes_total", stats.ProducedBytes, "Bytes of appended record batches."),
		newCounter("kafka_fetched_bytes_total", stats.FetchedBytes, "Bytes of fetched record batches."),
		newCounter("kafka_rack_fetched_bytes_total", stats.RackFetchedBytes, "Fetched bytes of consumers that name a rack."),
		newCounter("kafka_cross_zone_fetched_bytes_total", stats.CrossZoneFetchedBytes, "The part of those that came from another zone."),
		newCounter("kafka_produce_errors_total", stats.ProduceErrorCount, "Partitions of Produce requests answered with an error."),
		newCounter("kafka_fetch_errors_total", stats.FetchErrorCount, "Partitions of Fetch requests answered with an error."),
		newCounter("kafka_malformed_requests_total", stats.MalformedRequestCount, "Requests that closed their connection."),
		newCounter("kafka_stalled_connections_total", stats.StalledConnectionCount, "Connections closed for lack of progress."),
		newCounter("kafka_refused_connections_total", stats.RefusedConnectionCount, "Connections above the limit."),
		newCounter("kafka_evicted_connections_total", stats.EvictedConnectionCount, "Idle connections closed at the limit, to admit new ones."),
		newCounter("kafka_loss_risk_connections_total", stats.LossRiskConnectionCount, "Connections of producers whose settings can lose records."),
		newCounter("kafka_failed_logins_total", stats.FailedLoginCount, "Connections that were closed for wrong or missing credentials."),
	)
	for apiName, requestCount := range stats.RequestCounts {
		*l = append(*l, newCounter("kafka_requests_total", requestCount, "Requests by API.").addLabel("api", apiName))
	}
}
