package coordinator

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/sched"
)

const (
	// formationDelay is how long a forming group waits for a further member.
	formationDelay = time.Second
	// maxWaitTime is how long a Join or Sync waits before it is answered with ErrPending.
	// It is well below MinSessionTimeout, so the repetitions keep a session alive.
	maxWaitTime          = 2 * time.Second
	transitionRetryDelay = 100 * time.Millisecond
)

// waiter is a Join or Sync that waits for other members.
type waiter struct {
	request *Request
	respond responder
}

func (w waiter) tryRespond(leader *shardLeader) (hasResponded bool) {
	response, err := leader.machine.Read(w.request)
	if errors.Is(err, ErrPending) {
		return false
	}
	if monitor := leader.monitors[w.request.Group]; err == nil && w.request.Join != nil && monitor != nil {
		g, _ := leader.machine.getGroup(w.request.Group)
		monitor.syncs.recordJoinResult(g, w.request.Sender.MemberID, monitor.now())
	}
	w.respond(response, err)
	return true
}

// phase is one State of one generation.
type phase struct {
	generation int32
	state      State
}

// groupMonitor holds the timers and waiters of one group on the leader of its shard.
// A heartbeat only stores a time, and one timer per group covers all deadlines.
type groupMonitor struct {
	leader    *shardLeader
	groupName string
	review    *sched.Trigger

	// contactTimes has an entry for each member as of the last review.
	contactTimes map[string]time.Time
	// orphanIDs has the new members whose Join began in an earlier term, and was not repeated in this one.
	orphanIDs      []string
	lastArrivalAt  time.Time // of a new member
	phase          phase
	phaseStartedAt time.Time
	isProposing    bool
	syncs          syncDeadlines

	// waiters has at most one element per member. All of them end at waitDeadline.
	waiters      []waiter
	waitDeadline time.Time
}

func newGroupMonitor(leader *shardLeader, groupName string) *groupMonitor {
	g, _ := leader.machine.getGroup(groupName)
	m := &groupMonitor{leader: leader, groupName: groupName, contactTimes: map[string]time.Time{}, phase: phase{g.Generation, g.State}}
	m.phaseStartedAt, m.syncs.initialGeneration = m.now(), g.Generation
	m.review = sched.NewTrigger(leader.service.config.Loop, m.reviewGroup)
	return m
}

func (m *groupMonitor) close() {
	m.review.Stop()
	m.failWaiters(ErrPending)
	delete(m.leader.monitors, m.groupName)
}

func (m *groupMonitor) now() time.Time { return m.leader.service.config.Loop.Now() }

func (m *groupMonitor) extendSession(memberID string) {
	if _, isMember := m.contactTimes[memberID]; isMember {
		m.contactTimes[memberID] = m.now()
	}
	m.orphanIDs = slices.DeleteFunc(m.orphanIDs, func(orphanID string) bool { return orphanID == memberID })
}

// addWaiter ends an earlier request of the same member, which the client has abandoned.
func (m *groupMonitor) addWaiter(added waiter) {
	memberID := added.request.Sender.MemberID
	if index := slices.IndexFunc(m.waiters, func(w waiter) bool { return w.request.Sender.MemberID == memberID }); index >= 0 {
		m.waiters[index].respond(Response{}, ErrRebalanceInProgress)
		m.waiters[index] = added
		return
	}
	if len(m.waiters) == 0 {
		m.waitDeadline = m.now().Add(maxWaitTime)
		m.review.ScheduleAfter(maxWaitTime)
	}
	m.waiters = append(m.waiters, added)
}

func (m *groupMonitor) failWaiters(err error) {
	for _, w := range m.waiters {
		w.respond(Response{}, err)
	}
	m.waiters, m.waitDeadline = nil, time.Time{}
}

// reviewGroup runs after each change of membership, and at the earliest deadline.
func (m *groupMonitor) reviewGroup() {
	g, _ := m.leader.machine.getGroup(m.groupName)
	now := m.now()
	m.trackPhase(g, now)
	m.trackMembers(g, now)
	m.syncs.dropFormerMembers(g)
	m.answerWaiters(now)
	if g.State == StateEmpty {
		m.close()
		return
	}
	if deadline := sched.GetEarlier(m.enforceTimeouts(g, now), m.waitDeadline); !deadline.IsZero() {
		m.review.ScheduleAfter(deadline.Sub(now))
	}
}

func (m *groupMonitor) trackPhase(g *group, now time.Time) {
	if service := m.leader.service; g.Generation != m.phase.generation {
		service.stats.RebalanceCount++
		service.config.Logger.Info("consumer group started a generation",
			"consumer_group", g.Name, "generation", g.Generation, "member_count", len(g.Members))
	}
	if current := (phase{g.Generation, g.State}); current != m.phase {
		m.phase, m.phaseStartedAt = current, now
	}
}

func (m *groupMonitor) trackMembers(g *group, now time.Time) {
	for index := range g.Members {
		if memberID := g.Members[index].ID; m.contactTimes[memberID].IsZero() {
			m.contactTimes[memberID], m.lastArrivalAt = now, now
		}
	}
	if len(m.contactTimes) > len(g.Members) {
		maps.DeleteFunc(m.contactTimes, func(memberID string, _ time.Time) bool { return g.findMember(memberID) == nil })
	}
}

func (m *groupMonitor) answerWaiters(now time.Time) {
	m.waiters = slices.DeleteFunc(m.waiters, func(w waiter) bool {
		hasResponded := w.tryRespond(m.leader)
		if hasResponded {
			m.extendSession(w.request.Sender.MemberID)
		}
		return hasResponded
	})
	if len(m.waiters) == 0 || sched.IsDue(m.waitDeadline, now) {
		m.failWaiters(ErrPending)
	}
}

// enforceTimeouts returns the next deadline, or zero while a transition is pending.
func (m *groupMonitor) enforceTimeouts(g *group, now time.Time) time.Time {
	if m.isProposing {
		return time.Time{}
	}
	deadline := m.getPhaseDeadline(g)
	var expiredIDs []string
	for index := range g.Members {
		member := &g.Members[index]
		sessionDeadline := sched.GetEarlier(m.contactTimes[member.ID].Add(member.Settings.SessionTimeout), m.syncs.getDeadline(g, member.ID))
		if sched.IsDue(sessionDeadline, now) {
			expiredIDs = append(expiredIDs, member.ID)
		}
		deadline = sched.GetEarlier(deadline, sessionDeadline)
	}
	if !sched.IsDue(deadline, now) {
		return deadline
	}
	m.proposeTransition(g, expiredIDs)
	return time.Time{}
}

// getPhaseDeadline returns zero for a stable group.
func (m *groupMonitor) getPhaseDeadline(g *group) time.Time {
	timeout := g.getRebalanceTimeout()
	switch {
	case g.State == StateStable:
		return time.Time{}
	case g.State == StateSyncing:
		return m.phaseStartedAt.Add(max(timeout, MinSessionTimeout))
	case g.IsForming:
		return sched.GetEarlier(m.phaseStartedAt.Add(timeout), m.lastArrivalAt.Add(formationDelay))
	case slices.ContainsFunc(g.Members, func(m member) bool { return m.HasJoined || m.InstanceID == "" }):
		return m.phaseStartedAt.Add(timeout)
	default:
		return time.Time{} // only absent static members remain, which a timeout would not remove
	}
}

func (m *groupMonitor) proposeTransition(g *group, expiredIDs []string) {
	m.isProposing = true
	retry := func(Response, error) {
		m.isProposing = false
		m.review.ScheduleAfter(transitionRetryDelay)
	}
	m.leader.runCommitted(m.leader.newTransition(g, expiredIDs), retry, func() {
		m.isProposing = false
		m.review.Schedule()
		if service := m.leader.service; len(expiredIDs) > 0 {
			service.stats.ExpiredMemberCount += uint64(len(expiredIDs))
			service.config.Logger.Info("consumer group sessions timed out",
				"consumer_group", m.groupName, "member_count", len(expiredIDs), "first_member_id", expiredIDs[0])
		}
	})
}
