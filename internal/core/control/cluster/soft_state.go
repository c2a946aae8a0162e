package cluster

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/gammazero/deque"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/peer/network"
)

// The change log has as many elements as the state has entries, and at least
// minSoftChanges. A peer whose cursor is older receives the whole state.
const minSoftChanges = 128

// presence says where a node is and whether it runs. Any node may set IsSuspected.
// Only the node itself raises Generation, which is how it refutes a suspicion.
type presence struct {
	NodeID identity.NodeID `cbor:"1,keyasint"`
	// Generation is 0 until the node's own announcement has arrived.
	Generation  uint64            `cbor:"2,keyasint"`
	IsSuspected bool              `cbor:"3,keyasint,omitempty"`
	Addresses   network.Addresses `cbor:"4,keyasint"`
	// IsDeparting means that the process is about to exit.
	IsDeparting bool `cbor:"5,keyasint,omitempty"`
	// SoleCommit remains until the node announces another.
	SoleCommit soleCommit `cbor:"20,keyasint,omitzero"`
}

func (p presence) supersedes(other presence) bool {
	return p.Generation > other.Generation || p.Generation == other.Generation && p.IsSuspected && !other.IsSuspected
}

// softUpdate is a set of entries. Merging is idempotent and commutative, so updates
// may be duplicated and reordered.
type softUpdate struct {
	Presences []presence  `cbor:"1,keyasint,omitempty"`
	Leaders   leaderHints `cbor:"2,keyasint,omitempty"`
}

func (u softUpdate) isEmpty() bool { return len(u.Presences) == 0 && len(u.Leaders) == 0 }

// softCursor is a position in the change log of one process.
type softCursor struct {
	Epoch       identity.Token `cbor:"1,keyasint"`
	ChangeCount uint64         `cbor:"2,keyasint"`
}

// softChange names one changed entry: a node or a group.
type softChange struct {
	nodeID  identity.NodeID
	groupID identity.GroupID
	origin  identity.NodeID // the peer that sent it and needs no copy; 0 for this node
}

// softState is the knowledge that is neither replicated by Raft nor stored.
type softState struct {
	// Only the loop writes the maps, so it reads them without the mutex.
	mutex     sync.RWMutex
	presences map[identity.NodeID]presence
	leaders   map[identity.GroupID]replica.Leader
	// leaderCounts has the number of leaders by node, without that of the controller group.
	leaderCounts map[identity.NodeID]int
	links        map[identity.NodeID]bool // the peers whose link is up; never sent
	version      atomic.Uint64            // counts the writes to the maps

	changes        deque.Deque[softChange]
	cursor         softCursor // follows the last element of changes
	onChange       func(softChange)
	onLeaderChange func(identity.GroupID, identity.NodeID) // may be nil
}

func newSoftState(epoch identity.Token, onChange func(softChange)) *softState {
	return &softState{
		presences:    map[identity.NodeID]presence{},
		leaders:      map[identity.GroupID]replica.Leader{},
		leaderCounts: map[identity.NodeID]int{},
		links:        map[identity.NodeID]bool{},
		cursor:       softCursor{Epoch: epoch},
		onChange:     onChange,
	}
}

func (s *softState) finishWrite() {
	s.version.Add(1)
	s.mutex.Unlock()
}

func (s *softState) getLeader(groupID identity.GroupID) replica.Leader {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.leaders[groupID]
}

func (s *softState) getAddresses(nodeID identity.NodeID) network.Addresses {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.presences[nodeID].Addresses
}

// isLive is true unless there is evidence that the node is down.
func (s *softState) isLive(nodeID identity.NodeID) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.links[nodeID] || !s.presences[nodeID].IsSuspected
}

func (s *softState) isDeparting(nodeID identity.NodeID) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.presences[nodeID].IsDeparting
}

// isConfirmedLive is false unless there is evidence that the node is up.
func (s *softState) isConfirmedLive(nodeID identity.NodeID) bool {
	entry := s.presences[nodeID]
	return s.links[nodeID] || entry.Generation > 0 && !entry.IsSuspected
}

func (s *softState) setLink(nodeID identity.NodeID, isUp bool) {
	s.mutex.Lock()
	defer s.finishWrite()
	if isUp {
		s.links[nodeID] = true
	} else {
		delete(s.links, nodeID)
	}
}

// setAddresses records addresses from a handshake. They have no generation, so
// they serve this node only, until their owner's announcement arrives. They do not
// replace an unsuspected announcement: the handshake may be a late one from an earlier
// process, and no further announcement would correct it.
func (s *softState) setAddresses(nodeID identity.NodeID, addresses network.Addresses) {
	entry := s.presences[nodeID]
	if entry.Generation > 0 && !entry.IsSuspected {
		return
	}
	entry.NodeID, entry.Addresses = nodeID, addresses
	s.storePresence(entry)
}

func (s *softState) storePresence(entry presence) {
	s.mutex.Lock()
	defer s.finishWrite()
	s.presences[entry.NodeID] = entry
}

func (s *softState) mergePresence(entry presence, origin identity.NodeID) {
	current := s.presences[entry.NodeID]
	merged, superseded := current, entry
	if entry.supersedes(current) {
		merged, superseded = entry, current
	}
	if entry.Generation == current.Generation {
		merged.Addresses, merged.IsDeparting = current.Addresses, current.IsDeparting // a suspicion has neither
	}
	// A peer that has missed announcements attaches an old commit to a new presence.
	merged.SoleCommit = selectLaterCommit(merged.SoleCommit, superseded.SoleCommit)
	if merged == current {
		return
	}
	if merged.SoleCommit != entry.SoleCommit {
		origin = 0 // the sender lacks the commit
	}
	s.storePresence(merged)
	s.recordChange(softChange{nodeID: entry.NodeID, origin: origin})
}

func (s *softState) mergeLeader(hint leaderHint, origin identity.NodeID) {
	previous := s.leaders[hint.GroupID]
	if hint.Leader.NodeID == 0 || hint.Leader.Term <= previous.Term {
		return
	}
	s.mutex.Lock()
	s.deleteLeaderLocked(hint.GroupID)
	if s.leaders[hint.GroupID] = hint.Leader; hint.GroupID != identity.ControllerGroupID {
		s.leaderCounts[hint.Leader.NodeID]++
	}
	s.finishWrite()
	s.recordChange(softChange{groupID: hint.GroupID, origin: origin})
	if s.onLeaderChange != nil && previous.NodeID != 0 && previous.NodeID != hint.Leader.NodeID {
		s.onLeaderChange(hint.GroupID, hint.Leader.NodeID)
	}
}

func (s *softState) deleteLeaderLocked(groupID identity.GroupID) {
	if leader, exists := s.leaders[groupID]; exists && groupID != identity.ControllerGroupID {
		if s.leaderCounts[leader.NodeID]--; s.leaderCounts[leader.NodeID] == 0 {
			delete(s.leaderCounts, leader.NodeID)
		}
	}
	delete(s.leaders, groupID)
}

func (s *softState) countLeaders(nodeID identity.NodeID) int {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.leaderCounts[nodeID]
}

func (s *softState) recordChange(change softChange) {
	for s.changes.Len() >= max(len(s.presences)+len(s.leaders), minSoftChanges) {
		s.changes.PopFront()
	}
	s.changes.PushBack(change)
	s.cursor.ChangeCount++
	s.onChange(change)
}

// buildUpdate returns the entries that recipient lacks if it has all up to since.
func (s *softState) buildUpdate(since softCursor, recipient identity.NodeID) softUpdate {
	nodeIDs, groupIDs := s.listChangedKeys(since, recipient)
	slices.Sort(nodeIDs)
	slices.Sort(groupIDs)
	var update softUpdate
	for _, nodeID := range slices.Compact(nodeIDs) {
		if entry, exists := s.presences[nodeID]; exists {
			update.Presences = append(update.Presences, entry)
		}
	}
	for _, groupID := range slices.Compact(groupIDs) {
		if leader, exists := s.leaders[groupID]; exists {
			update.Leaders = append(update.Leaders, leaderHint{GroupID: groupID, Leader: leader})
		}
	}
	return update
}

func (s *softState) listChangedKeys(since softCursor, recipient identity.NodeID) (nodeIDs []identity.NodeID, groupIDs []identity.GroupID) {
	missedCount := s.cursor.ChangeCount - since.ChangeCount
	if since.Epoch != s.cursor.Epoch || missedCount > uint64(s.changes.Len()) {
		return slices.Collect(maps.Keys(s.presences)), slices.Collect(maps.Keys(s.leaders))
	}
	for index := s.changes.Len() - int(missedCount); index < s.changes.Len(); index++ {
		switch change := s.changes.At(index); {
		case change.origin == recipient:
		case change.nodeID != 0:
			nodeIDs = append(nodeIDs, change.nodeID)
		default:
			groupIDs = append(groupIDs, change.groupID)
		}
	}
	return nodeIDs, groupIDs
}

// dropRetired deletes the entries that view has retired. With the delta that led to
// view, which may be nil, it visits only the deleted rows.
func (s *softState) dropRetired(view *metadata.View, delta *metadata.Delta) {
	s.mutex.Lock()
	defer s.finishWrite()
	if delta == nil {
		maps.DeleteFunc(s.presences, func(id identity.NodeID, _ presence) bool { return view.IsNodeRetirementFinal(id) })
		for groupID := range s.leaders {
			if view.IsGroupRetired(groupID) {
				s.deleteLeaderLocked(groupID)
			}
		}
		return
	}
	for _, nodeID := range delta.DeletedNodes {
		delete(s.presences, nodeID)
	}
	for _, groupID := range delta.DeletedGroups {
		s.deleteLeaderLocked(groupID)
	}
}
