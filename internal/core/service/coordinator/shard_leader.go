package coordinator

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/peer/fence"
	"github.com/churnlog/churnlog/internal/core/raft"
)

// quorumTimeout bounds a proposal and a confirmation of leadership.
const quorumTimeout = 4 * time.Second

var errTermEnded = fmt.Errorf("the term of the shard's leader has ended: %w", errcode.ErrNotLeader)

type responder = func(Response, error)

// shardLeader serves the requests for one shard during one term in which this node leads it.
type shardLeader struct {
	service  *Service
	shardID  identity.GroupID
	term     raft.Term
	machine  *Machine
	tickets  *fence.Table
	isClosed bool
	// monitors has the groups with members, and those that have just lost their last.
	monitors map[string]*groupMonitor
	// consumerMonitors is the same for the consumer protocol.
	consumerMonitors map[string]*consumerMonitor
	openHeartbeats   openProposals
	// departedIDs has the Request.hashMemberID of each member that has left within MinSessionTimeout.
	// Those of Machine.departures count from the start of the term.
	departedIDs map[uint64]bool
	// departureCount is the number of additions to departedIDs within that time, including repeated ones.
	departureCount int
}

// newShardLeader gives every member a full session timeout from now.
func newShardLeader(service *Service, status replica.Status, machine *Machine) *shardLeader {
	l := &shardLeader{service: service, shardID: status.GroupID, term: status.Term, machine: machine, monitors: map[string]*groupMonitor{}}
	l.tickets, l.departedIDs = fence.NewTable(l.term, ticketLifetime), map[uint64]bool{}
	l.consumerMonitors = map[string]*consumerMonitor{}
	l.refuseRejoins(machine.departures)
	machine.onMembershipChange = l.scheduleReview
	for g := range machine.visitGroups {
		if g.State != StateEmpty {
			l.scheduleReview(g.Name)
			l.monitors[g.Name].orphanIDs = g.listNewMembers()
		} else if g.hasConsumers() {
			l.scheduleReview(g.Name)
		}
	}
	return l
}

func (l *shardLeader) close() {
	l.isClosed, l.machine.onMembershipChange = true, nil
	for _, name := range slices.Sorted(maps.Keys(l.monitors)) {
		l.monitors[name].close()
	}
	for _, name := range slices.Sorted(maps.Keys(l.consumerMonitors)) {
		l.consumerMonitors[name].close()
	}
}

func (l *shardLeader) scheduleReview(groupName string) {
	if g, _ := l.machine.getGroup(groupName); g.Consumers == nil && l.monitors[groupName] == nil {
		l.monitors[groupName] = newGroupMonitor(l, groupName)
	} else if g.hasConsumers() && l.consumerMonitors[groupName] == nil {
		l.consumerMonitors[groupName] = newConsumerMonitor(l, groupName)
	}
	if monitor := l.monitors[groupName]; monitor != nil {
		monitor.review.Schedule()
	}
	if monitor := l.consumerMonitors[groupName]; monitor != nil {
		monitor.review.Schedule()
	}
}

func (l *shardLeader) serveRequest(request *Request, respond responder) {
	if err := l.tickets.RedeemTicket(request.Ticket, l.service.config.Loop.Now()); err != nil {
		respond(Response{}, err)
		return
	}
	request.Ticket = fence.Ticket{} // it is no part of the command
	if monitor := l.monitors[request.Group]; monitor != nil {
		monitor.extendSession(request.Sender.MemberID)
	}
	if monitor := l.consumerMonitors[request.Group]; monitor != nil {
		monitor.recordContact(request.Sender.MemberID)
	}
	switch {
	case request.ConsumerHeartbeat != nil:
		l.serveConsumerHeartbeat(request, false, respond)
	case request.Heartbeat != nil:
		l.serveHeartbeat(request, respond)
	case request.Leave != nil:
		l.runCommitted(command{Request: request, DepartureCount: l.recordDeparture(request)}, respond, func() { respond(Response{}, nil) })
	case request.Join != nil && l.departedIDs[request.hashMemberID()]:
		respond(Response{}, ErrUnknownMember)
	case request.Join != nil:
		l.serveJoin(request, respond)
	case request.Sync != nil:
		l.runConfirmed(respond, func() { l.serveSync(request, respond) })
	case request.FetchOffsets != nil, request.Describe != nil, request.List != nil:
		l.runConfirmed(respond, func() { respond(l.machine.Read(request)) })
	default:
		l.runCommitted(command{Request: request}, respond, func() { respond(Response{}, nil) })
	}
}

// serveHeartbeat confirms the leadership only to refuse. A wrong success is harmless,
// because commits are fenced when they are applied, but a wrong refusal causes a rebalance.
func (l *shardLeader) serveHeartbeat(request *Request, respond responder) {
	if response, err := l.machine.Read(request); err == nil {
		respond(response, nil)
		return
	}
	l.runConfirmed(respond, func() { respond(l.machine.Read(request)) })
}

func (l *shardLeader) serveJoin(request *Request, respond responder) {
	wait := func() { l.awaitRebalance(request, respond) }
	g, _ := l.machine.getGroup(request.Group)
	if g.hasPendingJoin(request.Sender, request.Join) {
		wait()
		return
	}
	if orphanIDs := l.takeOrphan(g, request); orphanIDs != nil || g.needsRebalance(request.Sender, request.Join) {
		// The transition precedes the Join in the log. It fails only with the Join, or if the phase has ended.
		l.runCommitted(l.newTransition(g, orphanIDs), func(Response, error) {}, func() {})
	}
	l.runCommitted(command{Request: request}, respond, wait)
}

func (l *shardLeader) serveSync(request *Request, respond responder) {
	wait := func() { l.awaitRebalance(request, respond) }
	g, _ := l.machine.getGroup(request.Group)
	if monitor := l.monitors[request.Group]; monitor != nil {
		monitor.syncs.recordSync(g, request.Sender)
	}
	switch assignments := request.Sync.Assignments; {
	case g.checkSync(request.Sender, request.Sync) != nil || request.Sender.MemberID != g.LeaderID:
		wait()
	case g.ProtocolType == ConsumerProtocolType && exceedsLimits(assignments):
		respond(Response{}, errOversizedAssignment)
	case g.State == StateSyncing:
		l.runCommitted(command{Request: request}, respond, wait)
	case g.ProtocolType == ConsumerProtocolType && len(assignments) > 0 && !g.assignsSamePartitions(assignments):
		l.runCommitted(l.newTransition(g, nil), respond, wait)
	default:
		wait()
	}
}

// awaitRebalance answers a Join or Sync as soon as the state of its group permits.
func (l *shardLeader) awaitRebalance(request *Request, respond responder) {
	if l.isClosed {
		respond(Response{}, ErrPending) // the request is applied, so the Service must not repeat it unchanged
	} else if w := (waiter{request, respond}); !w.tryRespond(l) {
		l.monitors[request.Group].addWaiter(w)
	}
}

func (l *shardLeader) newTransition(g *group, evictedIDs []string) command {
	return command{Transition: &transition{Group: g.Name, Term: uint64(l.term), Generation: g.Generation, State: g.State, EvictedIDs: evictedIDs}}
}

// runConfirmed calls proceed once the machine has every command that was committed
// before the call, or else fail.
func (l *shardLeader) runConfirmed(fail responder, proceed func()) {
	reads := []replica.Read{{GroupID: l.shardID}}
	l.service.config.Host.ConfirmReads(reads, quorumTimeout, func() {
		switch {
		case reads[0].Err != nil:
			fail(Response{}, fmt.Errorf("confirm the leader of shard group %d: %w", l.shardID, reads[0].Err))
		case l.isClosed:
			fail(Response{}, errTermEnded)
		default:
			proceed()
		}
	})
}

// runCommitted calls proceed once the machine has accepted c, or else fail.
func (l *shardLeader) runCommitted(c command, fail responder, proceed func()) {
	config := &l.service.config
	proposal := &replica.Proposal{GroupID: l.shardID, Command: c.encode(config.Clock.GetCommandTime())}
	config.Host.Propose([]*replica.Proposal{proposal}, quorumTimeout, func() {
		if err := cmp.Or(proposal.Err, proposal.Result.Err); err != nil {
			fail(Response{}, err)
			return
		}
		proceed()
	})
}
