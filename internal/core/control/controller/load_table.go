package controller

import (
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/radix"
)

// loadTable has the load of each group that has reported.
type loadTable struct {
	loads radix.Table[identity.GroupID, groupLoad]
}

// getLoad returns zero for a group that has not reported.
func (t *loadTable) getLoad(groupID identity.GroupID) groupLoad {
	load, _ := t.findLoad(groupID)
	return load
}

func (t *loadTable) findLoad(groupID identity.GroupID) (load groupLoad, isKnown bool) {
	if stored, exists := t.loads.Get(groupID); exists {
		return *stored, true
	}
	return groupLoad{}, false
}

func (t *loadTable) setLoad(groupID identity.GroupID, load groupLoad) { t.loads.Put(groupID, &load) }

func (t *loadTable) deleteLoad(groupID identity.GroupID) { t.loads.Put(groupID, nil) }

func (t *loadTable) deleteLoadsIf(isRetired func(identity.GroupID) bool) {
	for groupID := range t.loads.All() {
		if isRetired(groupID) {
			t.deleteLoad(groupID)
		}
	}
}

// takeSnapshot returns an immutable copy, which any goroutine may read.
func (t *loadTable) takeSnapshot() *loadTable {
	snapshot := *t
	t.loads = t.loads.Clone()
	return &snapshot
}
