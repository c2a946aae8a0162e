package zoneread

import (
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/data/idleread"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/service/forward"
)

const (
	// confirmTimeout is how long a partition without a quorum delays one round.
	confirmTimeout = 250 * time.Millisecond
	// subscriptionLifetime exceeds mirrorLifetime, after which a follower subscribes again to what it still reads.
	subscriptionLifetime = mirrorLifetime + 10*time.Second
)

var (
	roundMethod       = forward.Method[roundRequest, []groupState]{Name: "zoneread.round"}
	errNoSubscription = errcode.NewRetryable("no_subscription", "the subscription has ended or has missed a round")
)

// roundRequest asks a leader to confirm all groups of a subscription. Round 0 starts one.
type roundRequest struct {
	FollowerID identity.NodeID    `cbor:"1,keyasint"`
	ID         uint64             `cbor:"2,keyasint"`
	Round      uint64             `cbor:"3,keyasint"`
	AddedIDs   []identity.GroupID `cbor:"4,keyasint,omitempty"`
}

// groupState is a confirmed state of a group. A response has those of the groups that were added or have changed.
// Without Term, the group has left the subscription.
type groupState struct {
	_                                                    struct{} `cbor:",toarray"`
	GroupID                                              identity.GroupID
	Term                                                 raft.Term
	AppliedIndex                                         raft.Index
	StartOffset, EndOffset, UnstableCount, CleanedOffset int64
}

// publisher is the leader's side of mirrors. It keeps one subscription per follower's node.
type publisher struct {
	config        *Config
	subscriptions map[identity.NodeID]*subscription
}

type subscription struct {
	id, nextRound uint64
	isConfirming  bool
	groups        *idleread.Set[struct{}]
	expiry        sched.Timer
}

func (p *publisher) endSubscription(followerID identity.NodeID) {
	if ended := p.subscriptions[followerID]; ended != nil {
		ended.groups.Close()
		ended.expiry.Stop()
		delete(p.subscriptions, followerID)
	}
}

// handleRound refuses a round unless the follower has received the responses to all earlier ones.
func (p *publisher) handleRound(request roundRequest, respond func([]groupState, error)) {
	followerID := request.FollowerID
	if request.Round == 0 {
		p.endSubscription(followerID)
		p.subscriptions[followerID] = &subscription{
			id: request.ID, groups: idleread.NewSet[struct{}](p.config.Host, func() {}),
			expiry: p.config.Loop.PostAfter(subscriptionLifetime, func() { p.endSubscription(followerID) }),
		}
	}
	s := p.subscriptions[followerID]
	if s == nil || s.id != request.ID || s.nextRound != request.Round || s.isConfirming {
		respond(nil, errNoSubscription)
		return
	}
	for _, groupID := range request.AddedIDs {
		status, _ := p.config.Host.GetStatus(groupID)
		s.groups.Add(&idleread.Member[struct{}]{Read: replica.Read{GroupID: groupID, Leader: status.Leader}}) // it counts as changed since index 0
	}
	s.nextRound, s.isConfirming = s.nextRound+1, true
	s.groups.Confirm(confirmTimeout, false, func() {
		if s.isConfirming = false; p.subscriptions[followerID] != s {
			respond(nil, errNoSubscription)
			return
		}
		respond(p.takeChanges(s, followerID), nil)
	})
}

func (p *publisher) takeChanges(s *subscription, followerID identity.NodeID) (changes []groupState) {
	for _, member := range s.groups.TakeChanged() {
		s.groups.Remove(member)
		state := groupState{GroupID: member.Read.GroupID}
		status, _ := p.config.Host.GetStatus(state.GroupID)
		if reader := partition.GetReader(status.Machine); member.IsConfirmed() && reader != nil && !reader.IsSealed() {
			offsets := reader.GetOffsets()
			state.Term, state.AppliedIndex, state.CleanedOffset = member.Read.Leader.Term, status.AppliedIndex, reader.GetCleanedOffset()
			state.StartOffset, state.EndOffset, state.UnstableCount = offsets.Start, offsets.End, offsets.UnstableCount
			s.groups.Add(&idleread.Member[struct{}]{Read: replica.Read{GroupID: state.GroupID, Leader: member.Read.Leader, AppliedIndex: status.AppliedIndex}})
			p.config.Host.ExpediteCommits(state.GroupID, followerID)
		}
		changes = append(changes, state)
	}
	return changes
}
