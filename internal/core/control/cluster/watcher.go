package cluster

import (
	"sync/atomic"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/peer/health"
	"github.com/churnlog/churnlog/internal/core/raft"
)

const (
	heartbeatInterval = time.Second
	// contactTimeout is how long after a new heartbeat a node counts as in contact
	// with the controller leader.
	contactTimeout = 5 * heartbeatInterval / 2
	// linkCallTimeout is generous because a call also fails as soon as its link does.
	linkCallTimeout = 20 * time.Second
	// sourceRetryDelay separates the failure of one source from the choice of the next.
	sourceRetryDelay = 20 * time.Millisecond
	// publishCost limits a watcher to 50 updates per second.
	publishCost = 20 * time.Millisecond
)

// heartbeat is a counter that the controller leader increments. It is passed on
// instead of an age or a flag, which a cycle of watchers could keep fresh forever.
type heartbeat struct {
	Term  raft.Term `cbor:"1,keyasint"`
	Count uint64    `cbor:"2,keyasint"`
}

func (h heartbeat) isAfter(other heartbeat) bool {
	return h.Term > other.Term || h.Term == other.Term && h.Count > other.Count
}

// subscription is the state of the exchange with one source.
type subscription struct {
	sourceID  identity.NodeID
	startedAt time.Time
	// isFallback marks a source that was not chosen by rank, and is temporary.
	isFallback      bool
	receivedCursor  softCursor // in the source's change log; zero until it has answered
	publishedCursor softCursor // in the local change log
	isPublishing    bool
	isBeingReplaced bool // its successor is being dialed
}

func (s *subscription) isEstablished() bool { return s != nil && s.receivedCursor != softCursor{} }

// watcher follows one source, and sends it the soft state that this node learns elsewhere.
type watcher struct {
	agent *Agent
	step  *sched.Trigger
	// subscription is nil on the controller leader and between two sources. A response
	// that belongs to an earlier subscription is ignored.
	subscription    *subscription
	nextSubscribeAt time.Time
	// isRoot means that the last choice of a source found no node that precedes this one.
	isRoot       bool
	publications pacer

	heartbeat       heartbeat
	contactDeadline time.Time
	// hadContact is hasContact as of the last tick or heartbeat, for other goroutines.
	hadContact atomic.Bool
	verdicts   verdictStore

	discovery      *sched.Trigger
	discoveryDelay time.Duration
	// Until restartDeadline, only a node without a source probes.
	restartDeadline time.Time
}

func newWatcher(a *Agent) *watcher {
	w := &watcher{agent: a, verdicts: verdictStore{monitor: a.config.Health, transport: a.config.Transport}}
	w.step, w.discovery = a.newTrigger(w.runStep), a.newTrigger(w.runDiscovery)
	return w
}

func (w *watcher) start() {
	w.agent.addTimer(sched.RepeatAligned(w.agent.config.Loop, heartbeatInterval, w.tick))
	w.step.Schedule()
	w.startDiscovery()
}

func (w *watcher) tick() {
	if leader := w.agent.controller; leader != nil {
		w.observeHeartbeat(heartbeat{Term: leader.GetTerm(), Count: w.heartbeat.Count + 1}, 0)
	}
	w.hadContact.Store(w.hasContact())
	w.step.Schedule()
}

// publishVerdicts sends the verdicts of the local controller with an extra heartbeat.
func (w *watcher) publishVerdicts(verdicts []health.Verdict) {
	w.tick()
	w.verdicts.replaceVerdicts(w.agent.GetNodeID(), verdicts, w.heartbeat)
}

// observeHeartbeat takes the roundTripTime to the source, which the next watch needs in addition.
func (w *watcher) observeHeartbeat(received heartbeat, roundTripTime time.Duration) {
	if received.isAfter(w.heartbeat) {
		w.heartbeat, w.contactDeadline = received, w.agent.now().Add(contactTimeout+roundTripTime)
		w.hadContact.Store(true)
		w.agent.watchServer.scheduleFlush()
		w.agent.guard.Advance()
	}
}

// HasControllerContact reports whether this node has recent news from the controller leader. It
// notices a loss up to heartbeatInterval late, and is safe for concurrent use.
func (a *Agent) HasControllerContact() bool { return a.watcher.hadContact.Load() }

func (w *watcher) hasContact() bool { return w.agent.now().Before(w.contactDeadline) }

func (w *watcher) getRecentHeartbeat() heartbeat {
	if !w.hasContact() {
		return heartbeat{}
	}
	return w.heartbeat
}

func (w *watcher) runStep() {
	w.reviewSource()
	if w.subscription != nil {
		w.publishChanges(w.subscription)
	}
}

// subscribe makes sourceID the source.
func (w *watcher) subscribe(sourceID identity.NodeID, isFallback bool) {
	a := w.agent
	if w.subscription == nil || w.subscription.sourceID != sourceID {
		a.config.Logger.Debug("changed the metadata source", "source_node_id", sourceID, "is_fallback", isFallback)
		a.stats.SourceChangeCount++
		w.subscription = &subscription{sourceID: sourceID}
		w.requestChanges(w.subscription)
		w.publishChanges(w.subscription)
	}
	w.subscription.startedAt, w.subscription.isFallback = a.now(), isFallback
}

func (w *watcher) isCurrent(s *subscription) bool { return w.subscription == s && !w.agent.isStopped }

func (w *watcher) requestChanges(s *subscription) {
	a := w.agent
	request := watchRequest{ViewVersion: a.getViewVersion(), Cursor: s.receivedCursor, Heartbeat: w.heartbeat, VerdictVersion: w.verdicts.version}
	watchMethod.Call(a.config.Transport, s.sourceID, request, linkCallTimeout, func(response watchResponse, err error) {
		switch {
		case !w.isCurrent(s):
		case err != nil:
			w.handleCallFailure()
		default:
			w.applyChanges(s, response)
		}
	})
}

func (w *watcher) applyChanges(s *subscription, response watchResponse) {
	a := w.agent
	if s.isEstablished() && response.Cursor.Epoch != s.receivedCursor.Epoch {
		w.abandonSource(0) // it has restarted and lost what was published
		return
	}
	a.mergeSoftUpdate(response.Soft, s.sourceID)
	if view := a.GetView(); view != nil && s.sourceID > view.LastNodeID && view.IsForking() {
		// The fork may start its controller without that node, whose view would then diverge.
		w.abandonSource(minDiscoveryDelay)
		return
	}
	a.views.applyViewUpdate(response.View, func(err error) {
		switch {
		case !w.isCurrent(s):
		case err != nil:
			a.config.Logger.Error("cannot apply a metadata update", "source_node_id", s.sourceID, "error", err)
			w.abandonSource(heartbeatInterval)
		default:
			s.receivedCursor = response.Cursor
			a.reconciler.finishViewRecovery()
			if response.Heartbeat.isAfter(w.heartbeat) && response.VerdictVersion != w.verdicts.version {
				w.verdicts.replaceVerdicts(a.GetNodeID(), response.Verdicts, response.VerdictVersion)
				w.step.Schedule()
			}
			w.observeHeartbeat(response.Heartbeat, a.config.Health.GetRoundTripTime(s.sourceID, a.now()))
			w.requestChanges(s)
		}
	})
}

func (w *watcher) publishChanges(s *subscription) {
	a := w.agent
	if s.isPublishing || s.publishedCursor == a.soft.cursor {
		return
	}
	if delay := w.publications.getDelay(a.now()); delay > 0 {
		w.step.ScheduleAfter(delay)
		return
	}
	update := a.soft.buildUpdate(s.publishedCursor, s.sourceID)
	s.publishedCursor = a.soft.cursor
	if update.isEmpty() {
		return
	}
	s.isPublishing = true
	w.publications.addCost(a.now(), publishCost)
	publishMethod.Call(a.config.Transport, s.sourceID, update, linkCallTimeout, func(_ struct{}, err error) {
		s.isPublishing = false
		switch {
		case !w.isCurrent(s):
		case err != nil:
			w.handleCallFailure()
		default:
			w.publishChanges(s)
		}
	})
}

func (w *watcher) handleCallFailure() {
	wasEstablished := w.subscription.isEstablished()
	w.abandonSource(sourceRetryDelay)
	if wasEstablished && w.agent.GetView() != nil {
		w.probeSuccessors()
	}
}

func (w *watcher) abandonSource(retryDelay time.Duration) {
	w.agent.suspectNode(w.subscription.sourceID)
	w.subscription, w.nextSubscribeAt = nil, w.agent.now().Add(retryDelay)
	w.step.Schedule()
	if w.agent.GetView() == nil {
		w.discovery.ScheduleAfter(max(retryDelay, minDiscoveryDelay))
	}
}
