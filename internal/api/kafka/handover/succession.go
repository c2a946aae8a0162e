package handover

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
)

const (
	// For redirectionTime after a leader change, the other replicas name the new leader as the preferred read replica.
	// That one shortens its polls for arrivalTime, which leaves time for a slow response to reach the consumer.
	redirectionTime = time.Second
	arrivalTime     = 2 * redirectionTime
	// A shortened poll lasts the time since the change divided by ageDivisor, so their number is logarithmic.
	ageDivisor = 2
	// It lasts at least firstShortWait, plus minWaitPerConnection for each connection of the node.
	minWaitPerConnection = 20 * time.Microsecond
)

// Successions has the recent leader changes of a node's replicas. A preferred read replica moves one partition of a consumer
// with clientprofile.FetchRefreshed, and unlike a refresh leaves its connections open. The consumer can then read that
// partition only after its poll on the new leader has ended. The methods are safe for concurrent use.
type Successions struct {
	mutex     sync.Mutex
	changedAt map[identity.GroupID]time.Time
	prunedAt  time.Time
	lastGain  atomic.Pointer[gain]
}

// gain is a leader change to this node.
type gain struct {
	time    time.Time
	minWait time.Duration
}

// RecordChange takes the election of another node in a group of which this one has a replica.
func (s *Successions) RecordChange(groupID identity.GroupID, now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.changedAt == nil {
		s.changedAt = map[identity.GroupID]time.Time{}
	}
	if now.Sub(s.prunedAt) > redirectionTime {
		maps.DeleteFunc(s.changedAt, func(_ identity.GroupID, changedAt time.Time) bool { return now.Sub(changedAt) > redirectionTime })
		s.prunedAt = now
	}
	s.changedAt[groupID] = now
}

// MayRedirect reports whether the group's leader still shortens its polls for a consumer that is sent there now.
func (s *Successions) MayRedirect(groupID identity.GroupID, now time.Time) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return now.Sub(s.changedAt[groupID]) <= redirectionTime
}

// RecordGain takes the election of this node, which has connectionCount connections.
func (s *Successions) RecordGain(connectionCount int, now time.Time) {
	s.lastGain.Store(&gain{time: now, minWait: firstShortWait + time.Duration(connectionCount)*minWaitPerConnection})
}

// GetPollDeadline returns when a poll that began at startTime must end for a redirected partition, or zero.
func (s *Successions) GetPollDeadline(startTime time.Time) time.Time {
	g := s.lastGain.Load()
	if g == nil || startTime.Sub(g.time) > arrivalTime {
		return time.Time{}
	}
	return startTime.Add(max(startTime.Sub(g.time)/ageDivisor, g.minWait))
}
