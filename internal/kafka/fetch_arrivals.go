package kafka

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/identity"
	"github.com/churnlog/churnlog/internal/raft"
	"github.com/churnlog/churnlog/internal/replica"
)

const (
	// arrivalTime is how long after a leader change consumers may still move to the new leader.
	arrivalTime = maxRefreshInterval + 2*time.Second
	// minArrivalWait is the length of a shortened long poll. With many connections it is
	// arrivalWaitPerConnection for each, which bounds the added requests to 5,000 per second.
	minArrivalWait           = 50 * time.Millisecond
	arrivalWaitPerConnection = 200 * time.Microsecond
	// firstLeaderTerm belongs to a new group, which has no consumers yet.
	firstLeaderTerm raft.Term = 2
)

// arrivals tracks the partitions whose leadership has recently come to this node. A consumer
// can add one to its requests only after the long poll in progress, so that is shortened.
type arrivals struct {
	// groups is nil or points to a map that is never modified. Only the loop replaces it.
	groups atomic.Pointer[map[identity.GroupID]arrival]
	// waitNanos is the length of a shortened long poll.
	waitNanos atomic.Int64
	// added and isUpdateScheduled belong to the loop.
	added             map[identity.GroupID]arrival
	isUpdateScheduled bool
}

type arrival struct {
	topic   topicKey // has both the name and the ID
	endTime time.Time
}

// HandleReplicaChange takes the new status of a local replica. It is called on the loop.
func (s *Server) HandleReplicaChange(status replica.Status) {
	a, endTime := &s.arrivals, status.ServingSince.Add(arrivalTime)
	if !status.IsServing || status.Term <= firstLeaderTerm || !time.Now().Before(endTime) {
		return
	}
	view := s.config.Cluster.GetView()
	group, _ := view.GetGroup(status.GroupID)
	topic, exists := view.GetTopicByID(group.TopicID)
	if !exists || topic.IsInternal() {
		return
	}
	if a.added == nil {
		a.added = map[identity.GroupID]arrival{}
	}
	a.added[status.GroupID] = arrival{topicKey{name: topic.Name, id: topic.ID}, endTime}
	if !a.isUpdateScheduled {
		a.isUpdateScheduled = true
		s.config.Loop.Post(s.updateArrivals)
	}
}

// updateArrivals publishes the added groups and drops the expired ones. It repeats while any remain.
func (s *Server) updateArrivals() {
	a, now := &s.arrivals, time.Now()
	groups := map[identity.GroupID]arrival{}
	if previous := a.groups.Load(); previous != nil {
		maps.Copy(groups, *previous)
	}
	maps.Copy(groups, a.added)
	maps.DeleteFunc(groups, func(_ identity.GroupID, arrived arrival) bool { return now.After(arrived.endTime) })
	if a.isUpdateScheduled = len(groups) > 0; !a.isUpdateScheduled {
		a.groups.Store(nil)
		return
	}
	a.groups.Store(&groups)
	if a.added != nil {
		a.added = nil
		connections := s.listConnections()
		a.waitNanos.Store(int64(max(minArrivalWait, time.Duration(len(connections))*arrivalWaitPerConnection)))
		for _, c := range connections {
			c.longPollSignal.Notify()
		}
	}
	s.config.Loop.PostAfter(time.Duration(a.waitNanos.Load()), s.updateArrivals)
}

// getMaxWait shortens the wait of a consumer that reads a topic without a partition that has
// arrived. A connection's first request has its full wait.
func (f *fetch) getMaxWait() time.Duration {
	a, wait := &f.connection.server.arrivals, clampMillis(f.request.MaxWaitMillis, 0, maxFetchWait)
	if groups := a.groups.Load(); groups != nil && f.connection.handover.hasFetched && f.lacksAnyGroup(*groups) {
		return min(wait, time.Duration(a.waitNanos.Load()))
	}
	return wait
}

// lacksAnyGroup reports whether the request omits a group of a topic that it names.
func (f *fetch) lacksAnyGroup(groups map[identity.GroupID]arrival) bool {
	missingCount := 0
	for _, arrived := range groups {
		if slices.ContainsFunc(f.request.Topics, arrived.belongsTo) {
			missingCount++
		}
	}
	for index := range f.targets {
		if _, hasArrived := groups[f.targets[index].groupID]; hasArrived {
			missingCount--
		}
	}
	return missingCount > 0
}

func (a arrival) belongsTo(topic kmsg.FetchRequestTopic) bool {
	return topic.Topic == a.topic.name || topic.TopicID == a.topic.id
}
