package replica

import (
	"iter"
	"slices"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/raft"
)

const (
	// An inbox is full at either limit.
	maxInboxMessageCount = 2048
	maxInboxBytes        = 4 << 20
	// An inbox that has held fewer than 1/inboxShrinkDivisor of its capacity for a maintenance interval is freed.
	inboxShrinkDivisor = 4
)

// inbox has the decoded messages that their groups have yet to receive, so that the cache misses of many overlap.
type inbox struct {
	// The elements beyond the length keep the arrays of their slices.
	messages []raft.Message
	// pendingIndexes lists the messages that no group has received. Those of one group are in the order of their arrival.
	pendingIndexes []int32
	sizeBytes      int
	// peakCount is the highest length of messages since the last shrink.
	peakCount int
}

// decodeMessage returns the next message of reader, or nil if that is malformed. It is valid until the next call, or after keepMessage until reset.
func (i *inbox) decodeMessage(reader *codec.Reader) *raft.Message {
	i.messages = slices.Grow(i.messages, 1)
	message, previousBytes := &i.messages[:len(i.messages)+1][len(i.messages)], reader.Len()
	if raft.ReadMessage(reader, message); reader.Err() != nil {
		clear(message.Entries)
		return nil
	}
	i.sizeBytes += previousBytes - reader.Len()
	return message
}

// keepMessage adds the last result of decodeMessage.
func (i *inbox) keepMessage() {
	i.pendingIndexes, i.messages = append(i.pendingIndexes, int32(len(i.messages))), i.messages[:len(i.messages)+1]
}

func (i *inbox) isFull() bool {
	return len(i.messages) >= maxInboxMessageCount || i.sizeBytes >= maxInboxBytes
}

// listReceivers yields each of indexes with the replica of its message, or nil. replicas must not change meanwhile.
// Calls with disjoint indexes may run concurrently.
func (i *inbox) listReceivers(indexes []int32, replicas map[identity.GroupID]*replica) iter.Seq2[int32, *replica] {
	return func(yield func(int32, *replica) bool) {
		for start := 0; start < len(indexes); start += maxPrefetchedReplicaCount { // slices.Chunk would allocate
			window := indexes[start:min(start+maxPrefetchedReplicaCount, len(indexes))]
			var receivers [maxPrefetchedReplicaCount]*replica
			for position, index := range window {
				receivers[position] = replicas[i.messages[index].GroupID]
			}
			prefetchGroups(receivers[:len(window)])
			for position, index := range window {
				if !yield(index, receivers[position]) {
					return
				}
			}
		}
	}
}

// reset follows the delivery of all messages.
func (i *inbox) reset() {
	i.peakCount = max(i.peakCount, len(i.messages))
	i.messages, i.pendingIndexes, i.sizeBytes = i.messages[:0], i.pendingIndexes[:0], 0
}

// shrink runs periodically.
func (i *inbox) shrink() {
	if len(i.messages) == 0 && i.peakCount < cap(i.messages)/inboxShrinkDivisor {
		*i = inbox{}
	}
	i.peakCount = 0
}
