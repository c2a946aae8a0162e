package replica

import (
	"sync"
	"sync/atomic"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/prefetch"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/statemachine"
)

// readState is what one replica publishes to readers on other goroutines, as of its last output.
type readState struct {
	// mutex guards the fields. Only the loop writes those besides watches, so it reads them without the mutex.
	mutex        sync.Mutex
	appliedIndex raft.Index
	watches      []*Watch
	// quorum is nil unless the replica serves and is not sealed.
	quorum *sharedQuorum
	leader Leader
	// These never change. prefetcher is machine, or nil.
	machine    statemachine.Machine
	prefetcher statemachine.Prefetcher
}

// publishAppliedIndex follows the application of entries. With hasWatches, notifyWatches must follow.
func (s *readState) publishAppliedIndex(appliedIndex raft.Index) (hasWatches bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.appliedIndex = appliedIndex
	return len(s.watches) > 0
}

// notifyWatches runs on the loop.
func (s *readState) notifyWatches() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, watch := range s.watches {
		prefetch.Object(watch)
	}
	for _, watch := range s.watches {
		watch.notify()
	}
}

// publishLeadership ends the watches of another leader.
func (s *readState) publishLeadership(leader Leader, quorum *sharedQuorum) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if leader != s.leader {
		s.endWatchesLocked()
	}
	s.leader, s.quorum = leader, quorum
}

func (s *readState) endWatchesLocked() {
	for _, watch := range s.watches {
		watch.hasLostLeadership.Store(true)
		watch.notify()
	}
	s.watches = nil
}

// readTable finds the readState of each open replica. It is safe for concurrent use.
type readTable struct {
	mutex  sync.RWMutex
	states map[identity.GroupID]*readState
}

func (t *readTable) addState(groupID identity.GroupID, state *readState) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.states == nil {
		t.states = map[identity.GroupID]*readState{}
	}
	t.states[groupID] = state
}

// removeState ends the watches of a group.
func (t *readTable) removeState(groupID identity.GroupID) {
	t.mutex.Lock()
	state := t.states[groupID]
	delete(t.states, groupID)
	t.mutex.Unlock()
	state.mutex.Lock()
	defer state.mutex.Unlock()
	state.endWatchesLocked()
	state.leader = Leader{} // equals that of no successful read
}

// appendStates appends one element for each read, which is nil for an unknown group.
func (t *readTable) appendStates(states []*readState, reads []Read) []*readState {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for index := range reads {
		state := t.states[reads[index].GroupID]
		prefetch.Object(state)
		states = append(states, state)
	}
	return states
}

// prefetchReaders loads what a reader uses of the machines of states, whose elements may be nil.
func prefetchReaders(states []*readState) {
	for depth := range statemachine.MaxReaderPrefetchDepth + 1 {
		for _, state := range states {
			if state != nil && state.prefetcher != nil {
				state.prefetcher.PrefetchReader(depth)
			}
		}
	}
}

// Watch follows the groups of confirmed reads, for a long poll.
type Watch struct {
	notify func()
	// states may hold the watch. Its elements may be nil.
	states            []*readState
	hasLostLeadership atomic.Bool
}

// Watch calls notify whenever the group of a successful read applies an entry after
// Read.AppliedIndex or loses Read.Leader, and at once if that has happened already.
// notify must not block or call the Host. The caller must stop the Watch. Both are safe on any goroutine.
func (h *Host) Watch(reads []Read, notify func()) *Watch {
	watch := &Watch{notify: notify, states: h.readTable.appendStates(make([]*readState, 0, len(reads)), reads)}
	hasChanged := false
	for index, state := range watch.states {
		if read := &reads[index]; read.Err != nil {
			watch.states[index] = nil
		} else if watch.joinState(state, read) {
			hasChanged = true
		}
	}
	if hasChanged {
		notify()
	}
	return watch
}

func (w *Watch) joinState(state *readState, read *Read) (hasChanged bool) {
	if state != nil {
		state.mutex.Lock()
		defer state.mutex.Unlock()
	}
	if state == nil || state.leader != read.Leader {
		w.hasLostLeadership.Store(true)
		return true
	}
	state.watches = append(state.watches, w)
	return state.appliedIndex > read.AppliedIndex
}

// Stop ends the notifications.
func (w *Watch) Stop() {
	for _, state := range w.states {
		if state != nil {
			state.mutex.Lock()
			state.watches = removeElement(state.watches, w)
			state.mutex.Unlock()
		}
	}
	w.states = nil
}

// HasLostLeadership reports whether this node has stopped leading one of the
// groups. It is safe for concurrent use.
func (w *Watch) HasLostLeadership() bool { return w.hasLostLeadership.Load() }
