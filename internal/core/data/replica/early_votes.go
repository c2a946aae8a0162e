package replica

import (
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/raft"
)

const (
	maxEarlyPreVoteCount = 1024
	earlyPreVoteLifetime = time.Second
)

// earlyPreVotes holds the pre-votes that precede their replica. The preferred leader of a new group
// campaigns as soon as it has stored its view, and would otherwise have to wait for its retry.
type earlyPreVotes struct {
	messages  map[identity.ReplicaID]raft.Message
	expiresAt time.Time
}

func (e *earlyPreVotes) dropExpired(now time.Time) {
	if !now.Before(e.expiresAt) {
		e.messages = nil
	}
}

func (e *earlyPreVotes) addMessage(message *raft.Message, now time.Time) {
	if e.dropExpired(now); message.Kind != raft.MessagePreVote || len(e.messages) == maxEarlyPreVoteCount {
		return
	}
	if e.messages == nil {
		e.messages, e.expiresAt = map[identity.ReplicaID]raft.Message{}, now.Add(earlyPreVoteLifetime)
	}
	held := *message
	held.Entries, held.Sources = nil, nil
	e.messages[message.To.ReplicaID] = held
}

// deliverMessage is called for a replica that was just opened.
func (e *earlyPreVotes) deliverMessage(r *replica, now time.Time) {
	e.dropExpired(now)
	if message, exists := e.messages[r.assignment.ReplicaID]; exists && !r.isClosed && message.GroupID == r.assignment.GroupID {
		delete(e.messages, r.assignment.ReplicaID)
		r.group.Step(&message, now)
		r.markReady()
	}
}
