package coordinator

import (
	"cmp"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/peer/fence"
	"github.com/churnlog/churnlog/internal/core/service/forward"
)

const (
	// ticketLifetime is the longest round trip of which two fit into executeTimeout, with a commit.
	ticketLifetime       = 2 * time.Second
	priorityPollInterval = 5 * time.Millisecond
)

var reserveMethod = forward.LeaderMethod[fence.Scope, fence.Ticket]{Name: "coordinator.reserve", IsRepeatable: func(*fence.Scope) bool { return true }}

// IsChange reports whether r can modify its group.
func (r *Request) IsChange() bool {
	return r.CommitOffsets != nil || r.DeleteOffsets != nil || r.Delete != nil || r.Join != nil || r.Sync != nil || r.Leave != nil ||
		r.ConsumerHeartbeat != nil && r.ConsumerHeartbeat.MayChange
}

// getScope returns what r changes, or false if it only reads. The parts are partition IDs or
// the hash of a member. A collision only repeats a request.
func (r *Request) getScope() (scope fence.Scope, isChange bool) {
	scope.Subject = r.Group
	switch {
	case r.CommitOffsets != nil, r.DeleteOffsets != nil:
		for _, partitionID := range r.listPartitionIDs() {
			scope.Parts = append(scope.Parts, uint64(partitionID))
		}
	case r.Join != nil, r.Sync != nil, r.Leave != nil:
		scope.Parts = []uint64{xxhash.Sum64String(cmp.Or(r.Sender.InstanceID, r.Sender.MemberID))}
	case r.ConsumerHeartbeat != nil: // it may omit the instance ID
		scope.Parts = []uint64{xxhash.Sum64String(r.Sender.MemberID)}
	}
	slices.Sort(scope.Parts)
	return scope, r.IsChange()
}

// sendChange forwards request so that it cannot take effect after a later one of its client.
func (s *Service) sendChange(shardID identity.GroupID, request Request, scope fence.Scope, deadline time.Time, done responder) {
	loop, router := s.config.Loop, s.config.Router
	isAbandoned := func() bool {
		return sched.IsDue(deadline, loop.Now()) || request.IsAbandoned != nil && request.IsAbandoned()
	}
	fence.Call[Response]{
		ReserveTicket: func(done func(fence.Ticket, error)) {
			scope.HasPriority = request.Ticket != fence.Ticket{} && !isAbandoned()
			reserveMethod.Call(router, shardID, scope, deadline.Sub(loop.Now()), done)
		},
		IsAbandoned: isAbandoned,
		SendRequest: func(ticket fence.Ticket, done responder) {
			// The wait outlasts the ticket, so the leader does not accept a request that has timed out.
			request.Ticket = ticket
			executeMethod.Call(router, shardID, request, max(deadline.Sub(loop.Now()), ticketLifetime), done)
		},
	}.Start(done)
}

func (s *Service) handleReservation(shardID identity.GroupID, scope *fence.Scope, respond func(fence.Ticket, error)) {
	leader, err := s.findLeader(shardID)
	if err != nil {
		respond(fence.Ticket{}, err)
		return
	}
	leader.grantTicket(leader.tickets.ReserveTicket(*scope, s.config.Loop.Now()), *scope, respond)
}

// grantTicket responds within ticketLifetime, when all earlier tickets have expired.
func (l *shardLeader) grantTicket(ticket fence.Ticket, scope fence.Scope, respond func(fence.Ticket, error)) {
	if loop := l.service.config.Loop; !l.isClosed && l.tickets.MustWait(ticket, scope, loop.Now()) {
		loop.PostAfter(priorityPollInterval, func() { l.grantTicket(ticket, scope, respond) })
		return
	}
	respond(ticket, nil)
}
