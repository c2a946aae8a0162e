package kafka

import (
	"slices"
	"sync/atomic"

	"github.com/churnlog/churnlog/internal/api/kafka/handover"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/service/forward"
)

// metadataQuery is everything that determines the body of a Metadata response.
type metadataQuery struct {
	apiVersion           int16
	keys                 []topicKey
	view                 *metadata.View
	isViewCurrent        bool
	softVersion          uint64
	hasControllerContact bool
	// acceptsMissingLeader means that the client asks again after LEADER_NOT_AVAILABLE for one partition.
	acceptsMissingLeader bool
	// listsFormerBrokers lets the client move its partitions before a later response removes their broker.
	listsFormerBrokers bool
	// listsReplicaBrokers does so for the members that have a replica of the topics, and needs no history.
	listsReplicaBrokers bool
	// addedPartitions is empty unless this node is retired. A query that has any equals no other.
	addedPartitions forward.AddedPartitions
}

func (q metadataQuery) equals(other metadataQuery) bool {
	return q.apiVersion == other.apiVersion && q.view == other.view && q.isViewCurrent == other.isViewCurrent &&
		q.softVersion == other.softVersion && q.hasControllerContact == other.hasControllerContact &&
		q.listsFormerBrokers == other.listsFormerBrokers && q.listsReplicaBrokers == other.listsReplicaBrokers &&
		q.acceptsMissingLeader == other.acceptsMissingLeader && slices.Equal(q.keys, other.keys) && len(q.addedPartitions)+len(other.addedPartitions) == 0
}

// metadataCache holds the last response that needed no search for a leader. Clients that
// start or refresh together send equal requests. It is safe for concurrent use.
type metadataCache struct {
	entry atomic.Pointer[metadataCacheEntry]
}

type metadataCacheEntry struct {
	query   metadataQuery
	body    []byte
	brokers []handover.Broker
}

// findEntry returns nil if the cache has no response to query.
func (c *metadataCache) findEntry(query metadataQuery) *metadataCacheEntry {
	if entry := c.entry.Load(); entry != nil && entry.query.equals(query) {
		return entry
	}
	return nil
}

func (c *metadataCache) storeBody(query metadataQuery, body []byte, brokers []handover.Broker) {
	c.entry.Store(&metadataCacheEntry{query, body, brokers})
}
