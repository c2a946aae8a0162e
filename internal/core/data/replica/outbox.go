package replica

import (
	"time"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/raft"
)

// maxOutboxChunkBytes is the size from which a lane starts another chunk for a peer. The transport ends frames only between chunks.
const maxOutboxChunkBytes = 64 << 10

// messageCounts are the parts of Stats that a lane counts.
type messageCounts struct{ staleCount, droppedCount, rejectionCount uint64 }

func isAppendRejection(message *raft.Message) bool {
	return message.Kind == raft.MessageAppendResponse && message.IsRejected
}

func (c *messageCounts) moveTo(stats *Stats) {
	stats.StaleMessageCount += c.staleCount
	stats.DroppedMessageCount += c.droppedCount
	stats.AppendRejectionCount += c.rejectionCount
	*c = messageCounts{}
}

// outboxChunk is consecutive messages for one peer.
type outboxChunk struct {
	to           identity.NodeID
	maxDelay     time.Duration
	hasEntries   bool
	messageCount uint64
	messages     codec.Gather
}

// outboxSet has the encoded messages of one lane.
type outboxSet struct {
	// The elements beyond the length keep their buffers.
	chunks []outboxChunk
}

func (s *outboxSet) addMessage(r *replica, message *raft.Message, counts *messageCounts) {
	if r.space.isWithheld(message) {
		counts.droppedCount++
		return
	}
	if isAppendRejection(message) {
		counts.rejectionCount++
	}
	maxDelay := r.getMaxDelay(message)
	chunk := s.selectChunk(message.To.NodeID, maxDelay)
	chunk.maxDelay, chunk.hasEntries = min(chunk.maxDelay, maxDelay), chunk.hasEntries || len(message.Entries) > 0
	chunk.messageCount++
	chunk.messages.ReserveTail()
	raft.AppendMessage(&chunk.messages, message)
}

func (s *outboxSet) selectChunk(to identity.NodeID, maxDelay time.Duration) *outboxChunk {
	for index := len(s.chunks) - 1; index >= 0; index-- {
		if chunk := &s.chunks[index]; chunk.to == to {
			if chunk.messages.Len() < maxOutboxChunkBytes {
				return chunk
			}
			break
		}
	}
	if len(s.chunks) < cap(s.chunks) {
		s.chunks = s.chunks[:len(s.chunks)+1]
	} else {
		s.chunks = append(s.chunks, outboxChunk{})
	}
	chunk := &s.chunks[len(s.chunks)-1]
	chunk.to, chunk.maxDelay, chunk.hasEntries, chunk.messageCount = to, maxDelay, false, 0
	return chunk
}

// send leaves s empty.
func (s *outboxSet) send(h *Host, counts *messageCounts) {
	for index := range s.chunks {
		chunk := &s.chunks[index]
		outbox := h.config.Transport.GetOutbox(chunk.to, chunk.maxDelay)
		if outbox == nil {
			counts.droppedCount += chunk.messageCount
			chunk.messages.TakeBuffers()
			continue
		}
		if chunk.messages.MoveTo(outbox); chunk.hasEntries {
			h.prober.observeEntries(chunk.to)
		}
	}
	s.chunks = s.chunks[:0]
}
