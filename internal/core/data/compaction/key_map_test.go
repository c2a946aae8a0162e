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
	addKey := func(hash keyHash, offset int64) bool {
		_, isAdded := keys.addKey(hash, offset)
		return isAdded
	}
	var count int64
	for addKey(hashIndex(count), baseOffset+count) {
		count++
	}
	require.Equal(t, maxBytes, len(keys.slots)*slotBytes)
	require.EqualValues(t, maxBytes/slotBytes/4*3, count)
	for index := range count {
		require.True(t, keys.isSuperseded(hashIndex(index), baseOffset+index-1))
		require.False(t, keys.isSuperseded(hashIndex(index), baseOffset+index))
	}
	require.False(t, keys.isSuperseded(hashIndex(count), 0))
	require.True(t, addKey(hashIndex(0), baseOffset+math.MaxUint32-1))
	require.True(t, keys.isSuperseded(hashIndex(0), baseOffset+math.MaxUint32-2))
	require.False(t, addKey(hashIndex(0), baseOffset+math.MaxUint32))
}

func TestHashDependsOnTheSaltTheLengthAndEachByte(t *testing.T) {
	hashes := map[keyHash]bool{}
	for salt := range uint64(2) {
		hasher := newKeyHasher(salt)
		for sizeBytes := range 2 * maxCipherKeyBytes {
			for changedIndex := range sizeBytes + 1 {
				key := make([]byte, sizeBytes+1)
				key[changedIndex] = 1
				hash := hasher.hashKey(key[:sizeBytes])
				require.False(t, hashes[hash], "%x", key)
				require.Equal(t, hash, hasher.hashKey(key[:sizeBytes]))
				hashes[hash] = true
			}
		}
	}
}
