package compaction

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKeyMapGrowsToItsLimitAndThenAcceptsOnlyKnownKeys(t *testing.T) {
	const maxBytes, baseOffset = 1 << 20, 1 << 40
	keys, hasher := newKeyMap(maxBytes, baseOffset), newKeyHasher(1)
	hashIndex := func(index int64) keyHash { return hasher.hashKey(fmt.Append(nil, index)) }
	require.Less(t, len(keys.slots)*slotBytes, maxBytes/8)
	var count int64
	for keys.addKey(hashIndex(count), baseOffset+count) {
		count++
	}
	require.Equal(t, maxBytes, len(keys.slots)*slotBytes)
	require.EqualValues(t, maxBytes/slotBytes/4*3, count)
	for index := range count {
		require.True(t, keys.isSuperseded(hashIndex(index), baseOffset+index-1))
		require.False(t, keys.isSuperseded(hashIndex(index), baseOffset+index))
	}
	require.False(t, keys.isSuperseded(hashIndex(count), 0))
	require.True(t, keys.addKey(hashIndex(0), baseOffset+math.MaxUint32-1))
	require.True(t, keys.isSuperseded(hashIndex(0), baseOffset+math.MaxUint32-2))
	require.False(t, keys.addKey(hashIndex(0), baseOffset+math.MaxUint32))
}
