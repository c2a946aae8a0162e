package kafka

import (
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	clusterversion "github.com/churnlog/churnlog/internal/base/version"
)

// This file decides what a request gets from a node that does not lead its partition.
// The protocol version tells what a refusal would cost the client. docs/handover.md
// lists the clients, and journal/handover.md has the measurements.
const (
	// minRefusedProduceVersion is the version from which all clients retry a refusal
	// promptly. Below it, kafka-python fails the send, kafkajs loses or duplicates
	// records, and kafka-go waits for seconds.
	minRefusedProduceVersion = 9
	// periodicRefreshProduceVersion is the version of kafka-go. It sends a batch per second,
	// and nothing but its own timer moves it. It then closes its connections.
	periodicRefreshProduceVersion = 8
	// forwardedFetchVersion is the version of kafkajs, which rejoins its group after a refusal
	// and may never follow a redirection, and of librdkafka 2.0, which pauses for 500 ms. Below
	// it, kafka-python would deliver a record twice if both the old and the new leader returned it.
	forwardedFetchVersion = 11
	// pollAwaitingSoftware is the client whose metadata refresh waits for its long polls on all nodes.
	pollAwaitingSoftware = "sarama"
	franzGoSoftware      = "kgo"
	javaSoftware         = "apache-kafka-java"
	librdkafkaSoftware   = "librdkafka"
	// confluentSoftwarePrefix starts the names of librdkafka's language bindings.
	confluentSoftwarePrefix = "confluent-kafka-"
)

// AppendSoftware is the software name with which `churnlog append` asks for a topic's batch limit.
const AppendSoftware = "churnlog-append"

// fetchPolicy is the answer to a Fetch request for a partition that another node leads.
type fetchPolicy uint8

const (
	// fetchRefused is NOT_LEADER_OR_FOLLOWER, with a hint if the version has one.
	fetchRefused fetchPolicy = iota
	// fetchForwarded is the leader's answer.
	fetchForwarded
	// fetchRedirected also names the leader as the preferred read replica, to which
	// sarama moves without its backoff of 2 s.
	fetchRedirected
	// fetchRefreshed forwards until the client refreshes its metadata, which moves all its partitions at once.
	// franz-go would otherwise reconnect to all nodes for each response that has a hint.
	fetchRefreshed
)

// handover is the state with which a connection's client is moved to other nodes.
type handover struct {
	// hasNegotiated is set by ApiVersions. Unlike kafka-go, kafka-python omits that on most connections.
	hasNegotiated bool
	// hasSoftwareName marks a client that names itself in ApiVersions. The known ones
	// retry, and refresh their metadata, after a disconnect.
	hasSoftwareName bool
	awaitsAllPolls  bool
	isFranzGo       bool
	isLibrdkafka    bool
	isJava          bool
	// acceptsStaleSettings marks a client that alters no setting, and must work without a controller.
	acceptsStaleSettings bool
	// hasGroupMember is set by the first request with a member ID. Only the writer uses it.
	hasGroupMember bool
	// lastCommitTime is the end of the latest OffsetCommit request. Only the writer uses it.
	lastCommitTime time.Time
	// routesWithoutTopicList marks a client that asks for all topics only to list them or to match a pattern.
	routesWithoutTopicList bool
	// refreshTime is when planRefresh next refuses a partition. It is zero while none is forwarded.
	refreshTime time.Time
	// forwardsProposals is set by the first Produce request that must not be refused.
	// It is never cleared, or a later proposal could overtake a forwarded one.
	forwardsProposals     bool
	refreshesPeriodically bool
	expectsNoResponse     bool
	// localProduceCount is the number of unanswered requests that a forwarded proposal could overtake.
	localProduceCount int
	// combinesPartitions is set by the first Produce request with several batches.
	combinesPartitions bool
	// mayOmitRetry marks what may be kafkajs. After a disconnect it reports success without
	// repeating a batch, if the new leader has answered another part of the same send.
	mayOmitRetry bool
	// exitUnixNanos is when the client counts as moved, unless it sends another request.
	// Offloaded handlers use it too.
	exitUnixNanos atomic.Int64
	// changesTopics is set by the first request that clients address to the controller.
	changesTopics atomic.Bool
	// isDismissed is set when dismissProducer ends the connection.
	isDismissed bool
	// isFetchFollowed means that the last Fetch request delays one of another API.
	isFetchFollowed bool
}

func (h *handover) recordSoftwareName(name string) {
	h.hasNegotiated = true
	h.hasSoftwareName = name != ""
	h.awaitsAllPolls = name == pollAwaitingSoftware
	h.isFranzGo = name == franzGoSoftware
	h.isLibrdkafka = name == librdkafkaSoftware || strings.HasPrefix(name, confluentSoftwarePrefix)
	h.isJava = name == javaSoftware
	h.acceptsStaleSettings = name == AppendSoftware
	h.routesWithoutTopicList = h.isFranzGo || h.isLibrdkafka || h.isJava
}

// recordRequest ends a long poll that precedes the request. A consumer that moves asks for
// metadata and offsets on the connections on which it polls.
func (c *connection) recordRequest(key kmsg.Key) {
	switch key {
	case kmsg.Produce:
	case kmsg.Fetch:
		c.handover.isFetchFollowed = false
	default:
		c.handover.isFetchFollowed = true
		c.writer.Wake()
	}
}

// recordProduce notes what a Produce request reveals about its client.
func (c *connection) recordProduce(p *produce) {
	h, idleTime, version, acks := &c.handover, clientIdleTime, p.response.Version, p.acks
	h.combinesPartitions = h.combinesPartitions || len(p.batches) > 1
	isIdempotent := slices.ContainsFunc(p.batches, func(batch producedBatch) bool { return batch.baseSequence.isIdempotent })
	// Without idempotence, librdkafka sends to a new leader before the old one has refused its earlier batches.
	isReorderedByRefusal := h.isLibrdkafka && !isIdempotent
	if (version < minRefusedProduceVersion || acks == 0 || isReorderedByRefusal) && h.localProduceCount == 0 { // with acks=0 a refusal loses the batch
		h.forwardsProposals = true
		h.expectsNoResponse = acks == 0
		h.mayOmitRetry = acks == -1 && version < periodicRefreshProduceVersion && !h.hasSoftwareName
		// kafkajs gives the sequences of an unanswered batch to another one, which only digests detect.
		if isIdempotent && !h.combinesPartitions && c.server.config.Cluster.GetView().ClusterVersion < clusterversion.V3 {
			h.mayOmitRetry = false
		}
	}
	if version == periodicRefreshProduceVersion && h.hasNegotiated && !h.hasSoftwareName {
		h.refreshesPeriodically = true
		idleTime = maxRefreshInterval
	}
	c.delayExitUntil(p.startedAt.Add(idleTime))
}

// movesOnlyByDisconnect reports whether waiting for the client gains nothing.
func (h *handover) movesOnlyByDisconnect() bool {
	return h.forwardsProposals && h.hasSoftwareName
}

func (h *handover) selectFetchPolicy(version int16) fetchPolicy {
	switch {
	case version >= minFetchEndpointsVersion && h.isFranzGo:
		return fetchRefreshed
	case version < forwardedFetchVersion || version >= minFetchEndpointsVersion:
		return fetchRefused
	case version == forwardedFetchVersion:
		return fetchForwarded
	case h.hasSoftwareName && !h.awaitsAllPolls: // Java 3.1 repeats the request at once if its metadata lacks the replica
		return fetchRefused
	default:
		return fetchRedirected
	}
}
