package controller

import (
	"maps"

	"github.com/churnlog/churnlog/internal/base/identity"
)

const (
	loadShardCount = 256
	// loadRunLength consecutive groups share a shard, because the partitions of a new topic report together.
	loadRunLength = 64
)

// loadSnapshot is an immutable copy of a loadTable, which any goroutine may read.
type loadSnapshot [loadShardCount]map[identity.GroupID]groupLoad

func getLoadShard(groupID identity.GroupID) int { return int(groupID / loadRunLength % loadShardCount) }

func (s *loadSnapshot) getLoad(groupID identity.GroupID) (load groupLoad, isKnown bool) {
	load, isKnown = s[getLoadShard(groupID)][groupID]
	return load, isKnown
}

// loadTable has the load of each group. A snapshot shares its shards until the next write to each.
type loadTable struct {
	shards  loadSnapshot
	isOwned [loadShardCount]bool
}

// getLoad returns zero for a group that has not reported.
func (t *loadTable) getLoad(groupID identity.GroupID) groupLoad {
	load, _ := t.shards.getLoad(groupID)
	return load
}

func (t *loadTable) setLoad(groupID identity.GroupID, load groupLoad) {
	t.ownShard(getLoadShard(groupID))[groupID] = load
}

func (t *loadTable) deleteLoad(groupID identity.GroupID) {
	delete(t.ownShard(getLoadShard(groupID)), groupID)
}

func (t *loadTable) deleteLoadsIf(isRetired func(identity.GroupID) bool) {
	for _, shard := range t.shards {
		for groupID := range shard {
			if isRetired(groupID) {
				t.deleteLoad(groupID)
			}
		}
	}
}

func (t *loadTable) ownShard(index int) map[identity.GroupID]groupLoad {
	if !t.isOwned[index] {
		shared := t.shards[index]
		t.shards[index], t.isOwned[index] = make(map[identity.GroupID]groupLoad, len(shared)), true
		maps.Copy(t.shards[index], shared)
	}
	return t.shards[index]
}

func (t *loadTable) takeSnapshot() *loadSnapshot {
	t.isOwned = [loadShardCount]bool{}
	return new(t.shards)
}
