// Package idleread keeps the reads of a consumer's idle partitions valid between its requests, at a cost
// that follows their changes and not their number.
//
// A probe confirms the terms of all groups that two nodes share. So one read that probes have confirmed stands
// for every group with the same quorum digest, and a Set confirms only one of each class. A member that changes
// in any way is reported, and its owner reads it as usual.
package idleread

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/data/replica"
)

// Host is the part of *replica.Host that a Set uses.
type Host interface {
	ConfirmReads(reads []replica.Read, timeout time.Duration, done func())
	DeferReads(reads []replica.Read) replica.ReadRound
	WatchQuorum(read replica.Read, listener replica.QuorumListener) (quorumDigest uint64)
	StopWatchingQuorum(groupID identity.GroupID, listener replica.QuorumListener)
}

// Member is one confirmed read in a Set. It can be added only once.
type Member[Value any] struct {
	isLost atomic.Bool
	// These belong to the loop. They come first, so that HandleChange needs one cache line.
	isReported bool
	set        *Set[Value]
	class      *class[Value]
	index      int // in class.members

	Read  replica.Read
	Value Value
}

// HandleChange implements replica.QuorumListener.
func (m *Member[Value]) HandleChange(isLost bool) { m.set.report(m, isLost) }

// IsConfirmed reports whether the last finished Confirm holds for a member that TakeChanged has returned.
// Its machine then reflects every write that was acknowledged before that call. It is safe for concurrent use.
func (m *Member[Value]) IsConfirmed() bool {
	return !m.isLost.Load()
}

type class[Value any] struct {
	quorumDigest uint64
	members      []*Member[Value]
}

// Set has the idle partitions of one consumer. Its methods run on the event loop, unless they state otherwise.
type Set[Value any] struct {
	host   Host
	notify func()
	// classes has no empty class. classesByDigest indexes it.
	classes         []*class[Value]
	classesByDigest map[uint64]*class[Value]
	// pendingRound is set from Defer until Confirm.
	pendingRound replica.ReadRound

	hasChanged atomic.Bool
	mutex      sync.Mutex // guards changed
	changed    []*Member[Value]
}

// NewSet returns an empty Set, which calls notify when TakeChanged gets a result. notify must not block or call the Set.
func NewSet[Value any](host Host, notify func()) *Set[Value] {
	return &Set[Value]{host: host, notify: notify, classesByDigest: map[uint64]*class[Value]{}}
}

// Add takes a member whose Read has succeeded. It is reported at once if its group has changed since.
func (s *Set[Value]) Add(member *Member[Value]) {
	member.set = s
	quorumDigest := s.host.WatchQuorum(member.Read, member)
	c := s.classesByDigest[quorumDigest]
	if c == nil {
		c = &class[Value]{quorumDigest: quorumDigest}
		s.classes, s.classesByDigest[quorumDigest] = append(s.classes, c), c
	}
	member.class, member.index, c.members = c, len(c.members), append(c.members, member)
}

// Remove takes a member that was added. TakeChanged may still return it once.
func (s *Set[Value]) Remove(member *Member[Value]) {
	s.host.StopWatchingQuorum(member.Read.GroupID, member)
	c := member.class
	last := c.members[len(c.members)-1]
	c.members[member.index], last.index = last, member.index
	c.members, member.class = slices.Delete(c.members, len(c.members)-1, len(c.members)), nil
	if len(c.members) == 0 {
		delete(s.classesByDigest, c.quorumDigest)
		s.classes = slices.DeleteFunc(s.classes, func(other *class[Value]) bool { return other == c })
	}
}

// Close removes all members.
func (s *Set[Value]) Close() {
	for _, c := range s.classes {
		for _, member := range c.members {
			s.host.StopWatchingQuorum(member.Read.GroupID, member)
		}
	}
	s.classes, s.classesByDigest = nil, nil
}

// listReads returns one read for each class. All members of a class without one are reported, and are not confirmed.
func (s *Set[Value]) listReads(isUrgent bool) (reads []replica.Read, representatives []*Member[Value]) {
	for _, c := range s.classes {
		if index := slices.IndexFunc(c.members, (*Member[Value]).IsConfirmed); index >= 0 {
			reads = append(reads, replica.Read{GroupID: c.members[index].Read.GroupID, IsUrgent: isUrgent, PendingRound: s.pendingRound})
			representatives = append(representatives, c.members[index])
		}
	}
	return reads, representatives
}

// Defer makes the next Confirm count as called now, so that it can use the probes of the appends in between.
func (s *Set[Value]) Defer() {
	reads, _ := s.listReads(false)
	s.pendingRound = s.host.DeferReads(reads)
}

// Confirm calls done when each member is reported or known to have been unchanged at some time after the call.
// No member may be added or removed meanwhile.
func (s *Set[Value]) Confirm(timeout time.Duration, isUrgent bool, done func()) {
	reads, representatives := s.listReads(isUrgent)
	s.pendingRound = 0
	if len(reads) == 0 {
		done()
		return
	}
	s.host.ConfirmReads(reads, timeout, func() {
		for index, representative := range representatives {
			// A round of the group itself, which replaces probes while digests differ, confirms no other group.
			if reads[index].Err != nil || !reads[index].IsProbed || !representative.IsConfirmed() {
				for _, member := range representative.class.members {
					s.report(member, true)
				}
			}
		}
		done()
	})
}

func (s *Set[Value]) report(member *Member[Value], isLost bool) {
	if isLost {
		member.isLost.Store(true)
	}
	if member.isReported {
		return
	}
	member.isReported = true
	s.mutex.Lock()
	s.changed = append(s.changed, member)
	s.mutex.Unlock()
	if !s.hasChanged.Swap(true) {
		s.notify()
	}
}

// HasChanged reports whether TakeChanged may return a member. It is safe for concurrent use.
func (s *Set[Value]) HasChanged() bool { return s.hasChanged.Load() }

// TakeChanged returns the members that have applied an entry or are no longer confirmed, each
// once. The caller must remove them before the next Confirm. It is safe for concurrent use.
func (s *Set[Value]) TakeChanged() (changed []*Member[Value]) {
	if s.hasChanged.Swap(false) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		changed, s.changed = s.changed, nil
	}
	return changed
}
