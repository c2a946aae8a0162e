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
	// records, and kafka-go waits up to 6 s.
	minRefusedProduceVersion = 9
	// uninterruptedFetchVersion is the version of kafkajs, which rejoins its group after a
	// refusal and may never follow a redirection, and of librdkafka 2.0, which pauses 500 ms.
	uninterruptedFetchVersion = 11
	// fetchRefusalDelay is how long older Fetch versions are forwarded. Their clients
	// then pay one backoff of 100 ms for all leaders that have moved. Without a refusal,
	// kafka-go would never move.
	fetchRefusalDelay = 5 * time.Second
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
	// forwardsProposals is set by the first Produce request that must not be refused.
	// It is never cleared, or a later proposal could overtake a forwarded one.
	forwardsProposals atomic.Bool
	// refreshesPeriodically and expectsNoResponse describe the last Produce request.
	refreshesPeriodically, expectsNoResponse atomic.Bool
	// exitUnixNanos is when the client counts as moved, unless it sends another request.
	exitUnixNanos atomic.Int64
	// isDismissed is set when dismissProducer ends the connection between two requests.
	isDismissed atomic.Bool
	// forwardedFetchTime is the start of the first of consecutive Fetch requests that were
	// forwarded, or zero. Only the writer uses it.
	forwardedFetchTime time.Time
}

// recordProduce notes what request reveals about its client.
func (c *connection) recordProduce(request *kmsg.ProduceRequest, now time.Time) {
	h, idleTime := &c.handover, clientIdleTime
	if request.Version < minRefusedProduceVersion || request.Acks == 0 { // with acks=0 a refusal loses the batch
		h.forwardsProposals.Store(true)
		h.expectsNoResponse.Store(request.Acks == 0)
	}
	if request.Version == periodicRefreshProduceVersion {
		h.refreshesPeriodically.Store(true)
		idleTime = maxRefreshInterval
	}
	c.delayExitUntil(now.Add(idleTime))
}

// selectProposer returns what commits the batches of the connection.
func (c *connection) selectProposer() Proposer {
	if c.handover.forwardsProposals.Load() {
		return c.server.config.Router
	}
	return c.server.config.Replicas
}

func (c *connection) selectFetchPolicy(version int16, now time.Time) fetchPolicy {
	switch since := c.handover.forwardedFetchTime; {
	case version >= minFetchEndpointsVersion:
		return fetchRefused
	case version > uninterruptedFetchVersion:
		return fetchRedirected
	case version == uninterruptedFetchVersion || since.IsZero():
		return fetchForwarded
	case now.Sub(since) >= fetchRefusalDelay || c.server.isDeparting(c.server.config.Cluster.GetNodeID()):
		return fetchRefused
	default:
		return fetchForwarded
	}
}

// recordFetch notes whether the Fetch request that began at startTime was forwarded.
func (h *handover) recordFetch(isForwarded bool, startTime time.Time) {
	if !isForwarded {
		h.forwardedFetchTime = time.Time{}
	} else if h.forwardedFetchTime.IsZero() {
		h.forwardedFetchTime = startTime
	}
}
