package radix

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTableEqualsAMapAndLeavesItsPredecessorsUnchanged(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var tables []Table[uint64, uint64]
	var models []map[uint64]*uint64
	table, model := Table[uint64, uint64]{}, map[uint64]*uint64{}
	for round := range 100 {
		for range 50 {
			id := random.Uint64N(300)
			if round > 50 && random.IntN(10) == 0 {
				id = math.MaxUint64>>random.IntN(64) - id%2
			}
			if model[id] = &id; random.IntN(2) == 0 {
				delete(model, id)
			}
			table.Put(id, model[id])
		}
		tables, models = append(tables, table), append(models, model)
		table, model = table.Clone(), maps.Clone(model)
	}
	for index, table := range tables {
		var ids []uint64
		for id, value := range table.All() {
			require.Equal(t, id, *value)
			ids = append(ids, id)
		}
		for _, first := range []uint64{1, 17, 256, 299, 1 << 40, math.MaxUint64} {
			index, _ := slices.BinarySearch(ids, first)
			require.ElementsMatch(t, ids[index:], slices.Collect(maps.Keys(maps.Collect(table.From(first)))))
		}
		require.Equal(t, slices.Sorted(maps.Keys(models[index])), ids)
		require.Len(t, ids, table.Len())
		for _, id := range append(ids, 299, 300, 1<<40+5) {
			value, _ := table.Get(id)
			require.Same(t, models[index][id], value)
		}
	}
	for id := range model {
		table.Put(id, nil)
	}
	require.Nil(t, table.root)
}
