package metadata

import (
	"slices"

	"github.com/churnlog/churnlog/internal/base/identity"
)

// A view remembers the changes of at most maxChangeSetCount versions. Those before its own have at most maxChangedGroupCount IDs.
const (
	maxChangeSetCount    = 64
	maxChangedGroupCount = 1 << 14
)

// changeSet has the groups that one view has written or deleted. Its address identifies that view.
type changeSet struct {
	groupIDs []identity.GroupID
	// isInitial marks a view without a predecessor, whose groups are not listed.
	isInitial bool
}

// changeLog has the changeSet of a view's predecessors, and its own last. Views share the sets, but not the slice.
type changeLog []*changeSet

func (l changeLog) newSuccessor() changeLog {
	start := len(l) - 1
	for count := len(l[start].groupIDs); start > 0 && len(l)-start < maxChangeSetCount-1 && count <= maxChangedGroupCount; {
		start--
		count += len(l[start].groupIDs)
	}
	return append(slices.Clip(l[start:]), &changeSet{})
}

func (l changeLog) recordGroup(id identity.GroupID) {
	if last := l[len(l)-1]; !last.isInitial {
		last.groupIDs = append(last.groupIDs, id)
	}
}

// ListChangedGroups returns the sorted IDs of the groups whose rows may differ from those of earlier, which may be nil.
// isKnown is false unless v is earlier or was recently derived from it.
func (v *View) ListChangedGroups(earlier *View) (groupIDs []identity.GroupID, isKnown bool) {
	if earlier == nil {
		return nil, false
	}
	index := slices.Index(v.changes, earlier.changes[len(earlier.changes)-1])
	if index < 0 {
		return nil, false
	}
	for _, set := range v.changes[index+1:] {
		groupIDs = append(groupIDs, set.groupIDs...)
	}
	slices.Sort(groupIDs)
	return slices.Compact(groupIDs), true
}
