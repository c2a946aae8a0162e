package metadata

import (
	"math/rand/v2"
	"slices"

	"github.com/churnlog/churnlog/internal/base/identity"
)

// A view remembers the changes of at most maxChangeSetCount versions. Those before its own have about maxChangedGroupCount IDs at most.
const (
	maxChangeSetCount    = 64
	maxChangedGroupCount = 1 << 14
)

// changeSet has the groups that one view has written or deleted.
type changeSet struct {
	groupIDs []identity.GroupID
	// fingerprint is the sum of hashGroup over all groups of that view. It also identifies a view with the same
	// rows that was derived separately, as a voter of the controller group does from its log and from its source.
	fingerprint uint64
	// isInitial marks a view without a predecessor, whose groups are not listed.
	isInitial bool
}

// changeLog has the changeSet of a view's predecessors, and its own last. Views share the sets, but not the slice.
type changeLog []*changeSet

func (l changeLog) getLast() *changeSet { return l[len(l)-1] }

func (l changeLog) newSuccessor() changeLog {
	start := len(l) - 1
	for count := len(l[start].groupIDs); start > 0 && len(l)-start < maxChangeSetCount-1 && count <= maxChangedGroupCount; {
		start--
		count += len(l[start].groupIDs)
	}
	return append(slices.Clip(l[start:]), &changeSet{fingerprint: l.getLast().fingerprint})
}

// recordGroup takes a zero Group for a row that is absent.
func (l changeLog) recordGroup(id identity.GroupID, previous, next Group) {
	last := l.getLast()
	if last.fingerprint += hashGroup(next) - hashGroup(previous); !last.isInitial {
		last.groupIDs = append(last.groupIDs, id)
	}
}

// hashGroup returns 0 for the zero Group. It covers more than the version, which two histories can share.
func hashGroup(g Group) (hash uint64) {
	if g.ID == 0 {
		return 0
	}
	add := func(values ...uint64) {
		for _, value := range values {
			hash = rand.NewPCG(hash, value).Uint64()
		}
	}
	add(uint64(g.ID), g.Version, uint64(g.PreferredLeader), g.Move.Version, uint64(g.Move.Remove.ReplicaID), uint64(g.Origin.Generation))
	for member := range g.Members() {
		add(uint64(member.ReplicaID), uint64(member.NodeID))
	}
	for _, flag := range []bool{g.IsCreating, g.Move.IsAborting} {
		if hash *= 3; flag {
			hash++
		}
	}
	return hash
}

// ListChangedGroups returns the sorted IDs of the groups whose rows may differ from those of earlier, which may be nil.
// isKnown is false unless this view or one of its recent predecessors has the groups of earlier.
func (t *groupTable) ListChangedGroups(earlier *View) (groupIDs []identity.GroupID, isKnown bool) {
	if earlier == nil {
		return nil, false
	}
	for _, set := range slices.Backward(t.changes) {
		if set.fingerprint == earlier.changes.getLast().fingerprint {
			slices.Sort(groupIDs)
			return slices.Compact(groupIDs), true
		}
		groupIDs = append(groupIDs, set.groupIDs...)
	}
	return nil, false
}
