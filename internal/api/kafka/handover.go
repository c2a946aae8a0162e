package kafka

import (
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"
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
)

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
)

// handover is the state with which a connection's client is moved to other nodes.
type handover struct {
	// hasNegotiated is set by ApiVersions. Unlike kafka-go, kafka-python omits that on most connections.
	hasNegotiated atomic.Bool
	// hasSoftwareName marks a client that names itself in ApiVersions. The known ones
	// retry, and refresh their metadata, after a disconnect.
	hasSoftwareName atomic.Bool
	awaitsAllPolls  atomic.Bool
	// forwardsProposals is set by the first Produce request that must not be refused.
	// It is never cleared, or a later proposal could overtake a forwarded one.
	forwardsProposals     atomic.Bool
	refreshesPeriodically atomic.Bool
	expectsNoResponse     atomic.Bool
	// mayOmitRetry marks what may be kafkajs. After a disconnect it reports success without
	// repeating a batch, if the new leader has answered another part of the same send.
	mayOmitRetry atomic.Bool
	// exitUnixNanos is when the client counts as moved, unless it sends another request.
	exitUnixNanos atomic.Int64
	// isDismissed is set when dismissProducer ends the connection.
	isDismissed atomic.Bool
	// isFetchFollowed means that the last Fetch request delays one of another API.
	isFetchFollowed atomic.Bool
}

func (h *handover) recordSoftwareName(name string) {
	h.hasNegotiated.Store(true)
	h.hasSoftwareName.Store(name != "")
	h.awaitsAllPolls.Store(name == pollAwaitingSoftware)
}

// recordRequest ends a long poll that precedes the request. A consumer that moves asks for
// metadata and offsets on the connections on which it polls.
func (c *connection) recordRequest(key kmsg.Key) {
	switch key {
	case kmsg.Produce:
	case kmsg.Fetch:
		c.handover.isFetchFollowed.Store(false)
	default:
		c.handover.isFetchFollowed.Store(true)
		c.longPollSignal.Notify()
	}
}

// recordProduce notes what request reveals about its client.
func (c *connection) recordProduce(request *kmsg.ProduceRequest, now time.Time) {
	h, idleTime := &c.handover, clientIdleTime
	if request.Version < minRefusedProduceVersion || request.Acks == 0 { // with acks=0 a refusal loses the batch
		h.forwardsProposals.Store(true)
		h.expectsNoResponse.Store(request.Acks == 0)
		h.mayOmitRetry.Store(request.Acks == -1 && request.Version < periodicRefreshProduceVersion && !h.hasSoftwareName.Load())
	}
	if request.Version == periodicRefreshProduceVersion && h.hasNegotiated.Load() && !h.hasSoftwareName.Load() {
		h.refreshesPeriodically.Store(true)
		idleTime = maxRefreshInterval
	}
	c.delayExitUntil(now.Add(idleTime))
}

// movesOnlyByDisconnect reports whether waiting for the client gains nothing.
func (h *handover) movesOnlyByDisconnect() bool {
	return h.forwardsProposals.Load() && h.hasSoftwareName.Load()
}

// selectProposer returns what commits the batches of the connection.
func (c *connection) selectProposer() Proposer {
	if c.handover.forwardsProposals.Load() {
		return c.server.config.Router
	}
	return c.server.config.Replicas
}

func (h *handover) selectFetchPolicy(version int16) fetchPolicy {
	switch {
	case version < forwardedFetchVersion || version >= minFetchEndpointsVersion:
		return fetchRefused
	case version == forwardedFetchVersion:
		return fetchForwarded
	default:
		return fetchRedirected
	}
}
