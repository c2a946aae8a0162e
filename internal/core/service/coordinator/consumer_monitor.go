package coordinator

import (
	"errors"
	"fmt"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/service/consumergroup"
)

const (
	// minPlanInterval lets the members that start together share their targets.
	minPlanInterval = 100 * time.Millisecond
	// planRetryDelay follows a target that exceeds a limit.
	planRetryDelay = 5 * time.Second
)

// consumerMonitor evicts the members of one group of the consumer protocol, and plans their targets. It runs on the leader of the shard.
type consumerMonitor struct {
	leader    *shardLeader
	groupName string
	review    *sched.Trigger
	timers    consumergroup.Timers

	isEvicting, isPlanning, isClosed bool
	// plannedFingerprint is that of the view of the last successful plan in this term.
	plannedFingerprint consumergroup.ViewFingerprint
	nextPlanAt         time.Time
	// limitErr is set while the target exceeds a limit.
	limitErr error
}

func newConsumerMonitor(leader *shardLeader, groupName string) *consumerMonitor {
	m := &consumerMonitor{leader: leader, groupName: groupName}
	m.review = sched.NewTrigger(leader.service.config.Loop, m.reviewGroup)
	return m
}

func (m *consumerMonitor) close() {
	m.isClosed = true
	m.review.Stop()
	delete(m.leader.consumerMonitors, m.groupName)
}

// recordContact takes each request of the group. The heartbeats also make it notice new topics and ACLs.
func (m *consumerMonitor) recordContact(memberID string) {
	config := &m.leader.service.config
	m.timers.ExtendSession(memberID, config.Loop.Now())
	if view := config.Agent.GetView(); view != nil && !m.isPlanning && consumergroup.GetFingerprint(view) != m.plannedFingerprint {
		m.review.ScheduleAfter(max(m.nextPlanAt.Sub(config.Loop.Now()), 0))
	}
}

// reviewGroup runs after each change of the group, and at the earliest deadline.
func (m *consumerMonitor) reviewGroup() {
	g, _ := m.leader.machine.getGroup(m.groupName)
	if !g.hasConsumers() {
		m.close()
		return
	}
	config := &m.leader.service.config
	now, view := config.Loop.Now(), config.Agent.GetView()
	evictions, deadline := m.timers.Review(g.Consumers, now)
	if len(evictions) > 0 && !m.isEvicting {
		m.evictMembers(evictions)
	}
	if view != nil && !m.isPlanning && (g.Consumers.Epoch != g.Consumers.TargetEpoch || consumergroup.GetFingerprint(view) != m.plannedFingerprint) {
		if m.isPlanning = !now.Before(m.nextPlanAt); m.isPlanning {
			m.selectView(view, g.Consumers.Plan.ViewVersion)
		} else {
			deadline = sched.GetEarlier(deadline, m.nextPlanAt)
		}
	}
	if !deadline.IsZero() {
		m.review.ScheduleAfter(deadline.Sub(now))
	}
}

func (m *consumerMonitor) evictMembers(evictions []consumergroup.Eviction) {
	m.isEvicting = true
	retry := func(Response, error) {
		m.isEvicting = false
		m.review.ScheduleAfter(transitionRetryDelay)
	}
	m.leader.proposeUpdate(consumerUpdate{Group: m.groupName, Evictions: evictions}, retry, func() {
		m.isEvicting = false
		m.review.Schedule()
		service := m.leader.service
		service.stats.ExpiredMemberCount += uint64(len(evictions))
		service.config.Logger.Info("consumer group sessions or revocations timed out",
			"consumer_group", m.groupName, "member_count", len(evictions), "first_member_id", evictions[0].MemberID)
	})
}

// selectView replaces a view that is older than that of the current targets, which would take the newest partitions from their members.
func (m *consumerMonitor) selectView(view *metadata.View, minVersion uint64) {
	if view.Version >= minVersion {
		m.planTarget(view)
		return
	}
	m.leader.service.config.Agent.SyncView(func(view *metadata.View, err error) {
		if err != nil {
			m.finishPlan(err)
			return
		}
		m.planTarget(view)
	})
}

func (m *consumerMonitor) planTarget(view *metadata.View) {
	g, _ := m.leader.machine.getGroup(m.groupName)
	if m.isClosed || !g.hasConsumers() {
		m.finishPlan(nil)
		return
	}
	service, consumers, update := m.leader.service, g.Consumers.Clone(), consumerUpdate{Group: m.groupName, UserName: g.OwnerName}
	succeed := func() {
		m.plannedFingerprint = consumergroup.GetFingerprint(view)
		if target := update.Target; target != nil && len(target.Members) > 0 {
			service.stats.RebalanceCount++
			service.config.Logger.Info("consumer group has a new target assignment",
				"consumer_group", m.groupName, "member_count", len(consumers.Members), "changed_member_count", len(target.Members))
		}
		m.finishPlan(nil)
	}
	service.planners.Run(func() (err error) {
		update.Target, err = consumergroup.PlanTarget(consumers, view, maxGroupBytes)
		return err
	}, func(err error) {
		switch {
		case err != nil || m.isClosed:
			m.finishPlan(err)
		case update.Target == nil:
			succeed()
		default:
			m.leader.proposeUpdate(update, func(_ Response, err error) { m.finishPlan(err) }, succeed)
		}
	})
}

func (m *consumerMonitor) finishPlan(err error) {
	config := &m.leader.service.config
	m.isPlanning, m.limitErr, m.nextPlanAt = false, nil, config.Loop.Now().Add(minPlanInterval)
	if errors.Is(err, ErrLimitExceeded) {
		m.limitErr, m.nextPlanAt = err, config.Loop.Now().Add(planRetryDelay)
		config.Logger.Warn("cannot assign the partitions of a consumer group", "consumer_group", m.groupName, "error", err)
	}
	m.review.Schedule()
}

func (l *shardLeader) proposeUpdate(update consumerUpdate, fail responder, proceed func()) {
	if update.Term = uint64(l.term); update.UserName != "" {
		update.UserCount = l.service.config.Agent.GetView().CountUsers()
	}
	l.runCommitted(command{ConsumerUpdate: &update}, fail, proceed)
}

// serveConsumerHeartbeat needs neither a command nor a confirmation for a member that has nothing to learn. A wrong success
// is harmless then, as in serveHeartbeat.
func (l *shardLeader) serveConsumerHeartbeat(request *Request, isConfirmed bool, respond responder) {
	g, _ := l.machine.getGroup(request.Group)
	heartbeat, isJoin := request.ConsumerHeartbeat, request.Sender.Generation == consumergroup.JoinEpoch
	needsCommand, err := g.getConsumers().NeedsCommand(consumergroup.Sender(request.Sender), &heartbeat.Heartbeat)
	switch {
	case needsCommand && !heartbeat.MayChange:
		respond(Response{}, ErrChangeRequired)
	case isJoin && g.State != StateEmpty && g.State != StateStable && g.ProtocolType == ConsumerProtocolType:
		respond(Response{}, errClassicRebalance)
	case isJoin && g.State != StateEmpty:
		l.convertGroup(request, respond)
	case needsCommand && isConfirmed: // its ticket was redeemed before the confirmation, so a later request may have preceded it
		respond(Response{}, fmt.Errorf("the group changed during the heartbeat: %w", ErrPending))
	case needsCommand, heartbeat.MayChange && !isConfirmed && l.openHeartbeats.mayTakeEffect():
		l.proposeHeartbeat(request, respond)
	case err != nil && isConfirmed:
		respond(Response{}, err)
	default:
		if response, readErr := l.readHeartbeatResult(request); isConfirmed || err == nil && readErr == nil && !response.Heartbeat.HasAssignment {
			respond(response, readErr)
			return
		}
		l.runConfirmed(respond, func() { l.serveConsumerHeartbeat(request, true, respond) })
	}
}

// openProposals tracks commands that the machine may not have applied yet.
type openProposals struct {
	count int
	// hasUnknownOutcome ends when a later one is applied.
	hasUnknownOutcome bool
}

func (p *openProposals) mayTakeEffect() bool { return p.count > 0 || p.hasUnknownOutcome }

func (l *shardLeader) proposeHeartbeat(request *Request, respond responder) {
	open := &l.openHeartbeats
	open.count++
	l.runCommitted(command{Request: request}, func(_ Response, err error) {
		open.count, open.hasUnknownOutcome = open.count-1, open.hasUnknownOutcome || errors.Is(err, errcode.ErrUnknownOutcome)
		respond(Response{}, err)
	}, func() {
		open.count, open.hasUnknownOutcome = open.count-1, false
		respond(l.readHeartbeatResult(request))
	})
}

// readHeartbeatResult reports a target beyond the limits to the members that have no partitions.
func (l *shardLeader) readHeartbeatResult(request *Request) (Response, error) {
	response, err := l.machine.Read(request)
	var timers *consumergroup.Timers
	if monitor := l.consumerMonitors[request.Group]; monitor != nil {
		g, _ := l.machine.getGroup(request.Group)
		if m := g.Consumers.FindMember(request.Sender.MemberID); monitor.limitErr != nil && m != nil && len(m.Target) == 0 && request.Sender.Generation > 0 {
			return Response{}, monitor.limitErr
		}
		timers = &monitor.timers
	}
	response.HeartbeatInterval = timers.GetHeartbeatInterval(&response.Heartbeat, l.service.config.Loop.Now())
	return response, err
}

// convertGroup answers the join of request with ErrPending once the classic members of its group have become consumers.
func (l *shardLeader) convertGroup(request *Request, respond responder) {
	l.service.config.Agent.SyncView(func(view *metadata.View, err error) {
		g, _ := l.machine.getGroup(request.Group)
		update := consumerUpdate{Group: g.Name, UserName: request.UserName}
		switch {
		case err != nil: // not wrapped, because its code does not describe this request
			err = fmt.Errorf("resolve the partitions of the classic members: %s: %w", err.Error(), errcode.ErrUnavailable)
		case l.isClosed || len(g.Members) == 0:
			err = ErrPending
		default:
			update.Converted, err = g.convertMembers(view)
		}
		if err != nil {
			respond(Response{}, err)
			return
		}
		l.proposeUpdate(update, respond, func() {
			l.service.config.Logger.Info("converted a classic group to the consumer protocol", "consumer_group", request.Group)
			respond(Response{}, ErrPending)
		})
	})
}
