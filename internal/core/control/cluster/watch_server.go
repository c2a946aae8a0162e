package cluster

import (
	"maps"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/peer/health"
	"github.com/churnlog/churnlog/internal/core/peer/transport"
)

const (
	// watchHoldTime is how long a watch waits for a change before it is answered anyway.
	watchHoldTime = 2 * time.Second
	// minFlushInterval batches a burst of changes. A single change is not delayed.
	minFlushInterval = 4 * time.Millisecond
	// watchResponseCost limits a source to 500 responses per second, however many watchers it has.
	watchResponseCost = 2 * time.Millisecond
	// watcherTimeout is how long after a response its recipient counts as a watcher. It lies
	// between the transport's timeouts for a silent link and for an unused one.
	watcherTimeout = 2 * time.Second
)

var (
	// watchMethod is a long poll that carries changes from a source to its watcher.
	watchMethod = transport.Method[watchRequest, watchResponse]{Name: "cluster.watch"}
	// publishMethod carries soft state from a watcher to its source.
	publishMethod = transport.Method[softUpdate, struct{}]{Name: "cluster.publish"}
)

// watchRequest says what the watcher already has.
type watchRequest struct {
	ViewVersion    uint64     `cbor:"1,keyasint"`
	Cursor         softCursor `cbor:"2,keyasint"`
	Heartbeat      heartbeat  `cbor:"3,keyasint"`
	VerdictVersion heartbeat  `cbor:"4,keyasint,omitzero"`
}

type watchResponse struct {
	View   viewUpdate `cbor:"1,keyasint"`
	Soft   softUpdate `cbor:"2,keyasint"`
	Cursor softCursor `cbor:"3,keyasint"`
	// Heartbeat is zero unless the source has recent contact with the controller leader.
	Heartbeat heartbeat `cbor:"4,keyasint"`
	// VerdictVersion names the health verdicts that belong to Heartbeat. Verdicts is set only
	// if both differ from those of the request.
	VerdictVersion heartbeat        `cbor:"5,keyasint,omitzero"`
	Verdicts       []health.Verdict `cbor:"6,keyasint,omitempty"`
}

type pendingWatch struct {
	nodeID   identity.NodeID
	request  watchRequest
	deadline time.Time
	respond  func(watchResponse, error)
}

// watchServer serves the nodes that have this one as their source.
type watchServer struct {
	agent   *Agent
	watches []pendingWatch // at most one per node, by ascending deadline
	// watchersUntil has the linked nodes that have sent a watch, and until when each is a watcher.
	watchersUntil map[identity.NodeID]time.Time
	flush         *sched.Trigger
	nextFlushAt   time.Time
	responses     pacer
}

func newWatchServer(a *Agent) *watchServer {
	s := &watchServer{agent: a, watchersUntil: map[identity.NodeID]time.Time{}}
	s.flush = a.newTrigger(s.answerWatches)
	watchMethod.Handle(a.config.Transport, s.handleWatch)
	publishMethod.Handle(a.config.Transport, func(from identity.NodeID, update softUpdate, respond func(struct{}, error)) {
		a.mergeSoftUpdate(update, from)
		respond(struct{}{}, nil)
	})
	return s
}

func (s *watchServer) handleWatch(from identity.NodeID, request watchRequest, respond func(watchResponse, error)) {
	s.watches = slices.DeleteFunc(s.watches, func(abandoned pendingWatch) bool { return abandoned.nodeID == from })
	watch := pendingWatch{nodeID: from, request: request, deadline: s.agent.now().Add(watchHoldTime), respond: respond}
	s.extendWatcher(from, watch.deadline)
	if s.responses.getDelay(s.agent.now()) > 0 && request.Cursor != (softCursor{}) {
		s.watches = append(s.watches, watch)
		s.scheduleFlush()
	} else if !s.tryAnswer(watch) {
		s.watches = append(s.watches, watch)
		s.flush.ScheduleAfter(watchHoldTime)
	}
}

func (s *watchServer) extendWatcher(nodeID identity.NodeID, responseTime time.Time) {
	if s.agent.soft.links[nodeID] {
		s.watchersUntil[nodeID] = responseTime.Add(watcherTimeout)
	}
}

func (s *watchServer) isWatcher(nodeID identity.NodeID) bool {
	return s.agent.now().Before(s.watchersUntil[nodeID])
}

func (s *watchServer) listWatchers() []identity.NodeID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.watchersUntil)), func(nodeID identity.NodeID) bool { return !s.isWatcher(nodeID) })
}

// removeWatcher follows the loss of a link.
func (s *watchServer) removeWatcher(nodeID identity.NodeID) (wasWatcher bool) {
	wasWatcher = s.isWatcher(nodeID)
	delete(s.watchersUntil, nodeID)
	return wasWatcher
}

func (s *watchServer) scheduleFlush() {
	if len(s.watches) > 0 {
		now := s.agent.now()
		s.flush.ScheduleAfter(max(s.nextFlushAt.Sub(now), s.responses.getDelay(now)))
	}
}

func (s *watchServer) answerWatches() {
	now := s.agent.now()
	s.nextFlushAt = now.Add(minFlushInterval)
	s.watches = slices.DeleteFunc(s.watches, s.tryAnswer)
	if len(s.watches) > 0 {
		s.flush.ScheduleAfter(s.watches[0].deadline.Sub(now))
	}
}

// tryAnswer responds if the watcher lacks something or its deadline has passed.
func (s *watchServer) tryAnswer(watch pendingWatch) bool {
	a := s.agent
	response := watchResponse{
		Soft:           a.soft.buildUpdate(watch.request.Cursor, watch.nodeID),
		Cursor:         a.soft.cursor,
		Heartbeat:      a.watcher.getRecentHeartbeat(),
		VerdictVersion: a.watcher.verdicts.version,
	}
	if response.Heartbeat.isAfter(watch.request.Heartbeat) && response.VerdictVersion != watch.request.VerdictVersion {
		response.Verdicts = a.watcher.verdicts.verdicts
	}
	hasChanges := a.getViewVersion() > watch.request.ViewVersion ||
		!response.Soft.isEmpty() || response.Heartbeat.isAfter(watch.request.Heartbeat)
	if !hasChanges && a.now().Before(watch.deadline) {
		return false
	}
	s.responses.addCost(a.now(), watchResponseCost)
	s.extendWatcher(watch.nodeID, a.now())
	a.views.buildViewUpdate(watch.request.ViewVersion, func(update viewUpdate) {
		response.View = update
		watch.respond(response, nil)
	})
	return true
}
