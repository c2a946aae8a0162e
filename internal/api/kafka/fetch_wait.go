package kafka

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/churnlog/churnlog/internal/api/kafka/clientprofile"
	"github.com/churnlog/churnlog/internal/api/kafka/fetchsession"
	"github.com/churnlog/churnlog/internal/api/kafka/handover"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
)

const (
	maxFetchWait = 30 * time.Second
	// These are how long after a leader change consumers may still move to the new leader:
	// those that are refused or redirected, and those that are forwarded until a node exits.
	promptMoveTime = 2 * time.Second
	lateMoveTime   = handover.MaxRefreshInterval + promptMoveTime
	// minShortWait is the length of a shortened long poll. With many connections it is
	// shortWaitPerConnection for each, which bounds the added requests to 5,000 per second.
	minShortWait           = 20 * time.Millisecond
	shortWaitPerConnection = 200 * time.Microsecond
)

// leaderChanges tracks the partitions whose leader has recently changed. A consumer can follow
// one only after its long poll on the new leader has ended, so that poll is shortened.
// Only the core loop changes it.
type leaderChanges struct {
	// hasRecent saves most requests the mutex, which guards recent and shortWait.
	hasRecent atomic.Bool
	mutex     sync.RWMutex
	// recent has the time of the last occurrence of each change.
	recent    map[leaderChange]time.Time
	shortWait time.Duration
	// hasNewChange and hasNewLocalChange cover the time since the last updateLeaderChanges.
	hasNewChange, hasNewLocalChange bool
	successions                     handover.Successions
	hintlessClients                 handover.HintlessClients
}

type leaderChange struct {
	topic topicKey // has both the name and the ID
	// localGroupID is 0 unless this node is the new leader, so that the number of
	// changes does not grow with the cluster.
	localGroupID identity.GroupID
}

// HandleLeaderChange takes the node that has replaced the leader of a group. It is called on the core loop.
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
	nodeID, connectionCount := s.config.Cluster.GetNodeID(), s.shards.countConnections()
	if _, isMember := group.FindMember(nodeID); leaderID == nodeID {
		changes.successions.RecordGain(connectionCount, time.Now())
		s.scheduleShortPolls()
	} else if isMember {
		changes.successions.RecordChange(groupID, time.Now())
	}
	changes.mutex.Lock()
	defer changes.mutex.Unlock()
	if !changes.hasRecent.Swap(true) {
		changes.recent = map[leaderChange]time.Time{}
		s.core.loop.Post(s.updateLeaderChanges)
	}
	change := leaderChange{topic: topicKey{name: topic.Name, id: topic.ID}}
	if leaderID == nodeID {
		change.localGroupID, changes.hasNewLocalChange = groupID, true
	}
	changes.recent[change], changes.hasNewChange = time.Now(), true
	changes.shortWait = max(minShortWait, time.Duration(connectionCount)*shortWaitPerConnection)
}

// updateLeaderChanges makes the polls that a new change may concern compute their deadline
// again, and drops the expired changes. It repeats while any remain.
func (s *Server) updateLeaderChanges() {
	changes := &s.leaderChanges
	if changes.hasNewChange {
		isLocal := changes.hasNewLocalChange
		s.shards.startVisit(func(c *connection) {
			if c.pipeline.callCount > 0 && (isLocal || c.handover.GetProfile().AwaitsAllPolls) {
				c.writer.Wake()
			}
		})
		changes.hasNewChange, changes.hasNewLocalChange = false, false
	}
	changes.mutex.Lock()
	defer changes.mutex.Unlock()
	expiryTime := time.Now().Add(-lateMoveTime)
	maps.DeleteFunc(changes.recent, func(_ leaderChange, changeTime time.Time) bool { return changeTime.Before(expiryTime) })
	if changes.hasRecent.Store(len(changes.recent) > 0); len(changes.recent) > 0 {
		s.core.loop.PostAfter(changes.shortWait, s.updateLeaderChanges)
	}
}

func (f *fetch) getDeadline() time.Time {
	changes, wait := &f.connection.server.leaderChanges, clampMillis(f.request.MaxWaitMillis, 0, maxFetchWait)
	if changes.hasRecent.Load() && !f.connection.handover.GetProfile().LooksUpOnOtherConnection {
		changes.mutex.RLock()
		defer changes.mutex.RUnlock()
		if f.mayDelayMove(changes.recent) {
			wait = min(wait, changes.shortWait)
		}
	}
	moveDeadline := sched.GetEarlier(f.connection.handover.Poller.GetRefreshTime(), f.connection.getShortDeadline())
	return sched.GetEarlier(f.startTime.Add(wait), moveDeadline)
}

// mayDelayMove reports whether the client could follow a leader change in one of its topics
// only after the response.
func (f *fetch) mayDelayMove(changes map[leaderChange]time.Time) bool {
	minTime, awaitsAllPolls := f.startTime.Add(-promptMoveTime), f.connection.handover.GetProfile().AwaitsAllPolls
	if f.policy == clientprofile.FetchForwarded {
		minTime = f.startTime.Add(-lateMoveTime)
	}
	if f.isTopicRequested == nil && f.session == nil {
		f.isTopicRequested, f.isGroupRequested = map[topicKey]bool{}, make(map[identity.GroupID]bool, len(f.targets))
		for _, topic := range f.request.Topics {
			f.isTopicRequested[topicKey{name: topic.Topic, id: topic.TopicID}] = true
		}
		for index := range f.targets {
			f.isGroupRequested[f.targets[index].groupID] = true
		}
	}
	for change, changeTime := range changes {
		if changeTime.Before(minTime) || !f.hasTopic(topicKey{name: change.topic.name}) && !f.hasTopic(topicKey{id: change.topic.id}) {
			continue
		}
		if awaitsAllPolls || change.isLocal() && !f.hasPartition(change) {
			return true
		}
	}
	return false
}

func (f *fetch) hasTopic(key topicKey) bool {
	return f.isTopicRequested[key] || f.session != nil && f.session.HasTopic(fetchsession.Topic{Name: key.name, ID: key.id})
}

func (f *fetch) hasPartition(change leaderChange) bool {
	if f.session == nil {
		return f.isGroupRequested[change.localGroupID]
	}
	group, _ := f.connection.server.config.Cluster.GetView().GetGroup(change.localGroupID)
	return f.session.HasPartition(fetchsession.Topic{Name: change.topic.name}, group.Partition) ||
		f.session.HasPartition(fetchsession.Topic{ID: change.topic.id}, group.Partition)
}

func (c leaderChange) isLocal() bool { return c.localGroupID != 0 }
