package kafka

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/base/identity"
)

const (
	maxFetchWait = 30 * time.Second
	// These are how long after a leader change consumers may still move to the new leader:
	// those that are refused or redirected, and those that are forwarded until a node exits.
	promptMoveTime = 2 * time.Second
	lateMoveTime   = maxRefreshInterval + promptMoveTime
	// minShortWait is the length of a shortened long poll. With many connections it is
	// shortWaitPerConnection for each, which bounds the added requests to 5,000 per second.
	minShortWait           = 20 * time.Millisecond
	shortWaitPerConnection = 200 * time.Microsecond
)

// leaderChanges tracks the partitions whose leader has recently changed. A consumer can follow
// one only after its long poll on the new leader has ended, so that poll is shortened.
type leaderChanges struct {
	// recent is nil or points to a map that is never modified. Only the loop replaces it.
	recent         atomic.Pointer[changeTimes]
	shortWaitNanos atomic.Int64
	// added and isUpdateScheduled belong to the loop.
	added             changeTimes
	isUpdateScheduled bool
}

type leaderChange struct {
	topic topicKey // has both the name and the ID
	// localGroupID is 0 unless this node is the new leader, so that the number of
	// changes does not grow with the cluster.
	localGroupID identity.GroupID
}

// changeTimes has the time of the last occurrence of each change.
type changeTimes map[leaderChange]time.Time

// HandleLeaderChange takes the node that has replaced the leader of a group. It is called on the loop.
func (s *Server) HandleLeaderChange(groupID identity.GroupID, leaderID identity.NodeID) {
	changes, view := &s.leaderChanges, s.config.Cluster.GetView()
	if view == nil {
		return
	}
	group, _ := view.GetGroup(groupID)
	topic, exists := view.GetTopicByID(group.TopicID)
	if !exists || topic.IsInternal() {
		return
	}
	if changes.added == nil {
		changes.added = changeTimes{}
	}
	change := leaderChange{topic: topicKey{name: topic.Name, id: topic.ID}}
	if leaderID == s.config.Cluster.GetNodeID() {
		change.localGroupID = groupID
	}
	changes.added[change] = time.Now()
	if !changes.isUpdateScheduled {
		changes.isUpdateScheduled = true
		s.config.Loop.Post(s.updateLeaderChanges)
	}
}

// updateLeaderChanges publishes the added changes and drops the expired ones. It repeats while any remain.
func (s *Server) updateLeaderChanges() {
	changes, recent := &s.leaderChanges, changeTimes{}
	if previous := changes.recent.Load(); previous != nil {
		maps.Copy(recent, *previous)
	}
	expiryTime := time.Now().Add(-lateMoveTime)
	maps.DeleteFunc(recent, func(_ leaderChange, changeTime time.Time) bool { return changeTime.Before(expiryTime) })
	maps.Copy(recent, changes.added)
	if changes.isUpdateScheduled = len(recent) > 0; !changes.isUpdateScheduled {
		changes.recent.Store(nil)
		return
	}
	changes.recent.Store(&recent)
	if changes.added != nil {
		s.interruptLongPolls(slices.ContainsFunc(slices.Collect(maps.Keys(changes.added)), leaderChange.isLocal))
		changes.added = nil
	}
	s.config.Loop.PostAfter(time.Duration(changes.shortWaitNanos.Load()), s.updateLeaderChanges)
}

// interruptLongPolls makes the polls that a change may concern compute their deadline again.
func (s *Server) interruptLongPolls(isChangeLocal bool) {
	connections := s.listConnections()
	s.leaderChanges.shortWaitNanos.Store(int64(max(minShortWait, time.Duration(len(connections))*shortWaitPerConnection)))
	for _, c := range connections {
		if isChangeLocal || c.handover.awaitsAllPolls.Load() {
			c.longPollSignal.Notify()
		}
	}
}

func (f *fetch) getDeadline() time.Time {
	changes, wait := &f.connection.server.leaderChanges, clampMillis(f.request.MaxWaitMillis, 0, maxFetchWait)
	if recent := changes.recent.Load(); recent != nil && f.mayDelayMove(*recent) {
		wait = min(wait, time.Duration(changes.shortWaitNanos.Load()))
	}
	return f.startTime.Add(wait)
}

// mayDelayMove reports whether the client could follow a leader change in one of its topics
// only after the response.
func (f *fetch) mayDelayMove(changes changeTimes) bool {
	minTime, awaitsAllPolls := f.startTime.Add(-promptMoveTime), f.connection.handover.awaitsAllPolls.Load()
	if f.policy == fetchForwarded {
		minTime = f.startTime.Add(-lateMoveTime)
	}
	for change, changeTime := range changes {
		if changeTime.Before(minTime) || !slices.ContainsFunc(f.request.Topics, change.belongsTo) {
			continue
		}
		isMoved := func(t target) bool { return t.groupID == change.localGroupID }
		if awaitsAllPolls || change.isLocal() && !slices.ContainsFunc(f.targets, isMoved) {
			return true
		}
	}
	return false
}

func (c leaderChange) isLocal() bool { return c.localGroupID != 0 }

func (c leaderChange) belongsTo(topic kmsg.FetchRequestTopic) bool {
	return topic.Topic == c.topic.name || topic.TopicID == c.topic.id
}
