package remotegc

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/storage/objectstore"
)

func TestDeletionNeedsBothMarksInOneGeneration(t *testing.T) {
	key := objectstore.SegmentKey{Partition: objectstore.PartitionID{TopicID: identity.Token{1}}, EndOffset: 10}
	newStart := func(generation raft.Generation, startOffset int64) *mark {
		return decodeMark(newMark(markDocument{Partitions: []partitionStart{{key.Partition, generation, startOffset}}}).encode())
	}
	unanswered, deleted := newMark(markDocument{}), newMark(markDocument{DeletedTopicIDs: []identity.Token{key.Partition.TopicID}})
	for name, test := range map[string]struct {
		expired, current *mark
		expected         bool
	}{
		"trimmed":                       {newStart(0, 10), newStart(0, 10), true},
		"trimmed, then deleted":         {newStart(1, 10), deleted, true},
		"deleted":                       {deleted, deleted, true},
		"one record was retained":       {newStart(0, 9), newStart(0, 10), false},
		"mark of a copy of the cluster": {newStart(0, 10), newStart(0, 9), false},
		"another generation":            {newStart(0, 10), newStart(1, 10), false},
		"the leader does not answer":    {newStart(0, 10), unanswered, false},
		"the leader did not answer":     {unanswered, deleted, false},
		"a recovery restored the topic": {deleted, newStart(0, 10), false},
	} {
		require.Equal(t, test.expected, mayDelete(key, test.expired, test.current), name)
	}
}

func TestDamagedMarkCoversNothing(t *testing.T) {
	key := objectstore.SegmentKey{Partition: objectstore.PartitionID{TopicID: identity.Token{1}}}
	content := newMark(markDocument{DeletedTopicIDs: []identity.Token{key.Partition.TopicID}}).encode()
	require.True(t, decodeMark(content).covers(key))
	for index := range content {
		require.False(t, decodeMark(content[:index]).covers(key))
		content[index] ^= 1
		require.False(t, decodeMark(content).covers(key))
		content[index] ^= 1
	}
}
