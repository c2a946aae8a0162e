package metadata

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
)

func TestGroupTableEqualsAMapAndLeavesItsPredecessorsUnchanged(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var tables []groupTable
	var models []map[identity.GroupID]*Group
	table, model := groupTable{}.clone(), map[identity.GroupID]*Group{}
	for round := range 100 {
		for range 50 {
			id := identity.GroupID(random.Uint64N(300))
			if round > 50 && random.IntN(10) == 0 {
				id = math.MaxUint64>>random.IntN(64) - id%2
			}
			if model[id] = (&Group{ID: id}); random.IntN(2) == 0 {
				delete(model, id)
			}
			table.put(id, model[id])
		}
		tables, models = append(tables, table), append(models, model)
		table, model = table.clone(), maps.Clone(model)
	}
	for index, table := range tables {
		var ids []identity.GroupID
		table.root.visitGroups(func(group Group) bool {
			ids = append(ids, group.ID)
			return true
		})
		require.Equal(t, slices.Sorted(maps.Keys(models[index])), ids)
		require.Len(t, ids, table.count)
		for _, id := range append(ids, 299, 300, 1<<40+5) {
			group, _ := table.get(id)
			require.Same(t, models[index][id], group)
		}
	}
	for id := range model {
		table.put(id, nil)
	}
	require.Nil(t, table.root)
}
