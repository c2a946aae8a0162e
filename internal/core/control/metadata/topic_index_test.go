package metadata

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
)

func TestTopicIndexFollowsTheTopicsOfEachView(t *testing.T) {
	const topicCount = 4 * minIndexedTopicCount
	newTopic := func(index int, version uint64) Topic {
		return Topic{Name: strconv.Itoa(index), ID: identity.Token{1, byte(index), byte(index >> 8)}, Version: version}
	}
	first := newEmptyView(identity.ClusterID{1})
	for index := range topicCount {
		first.putTopic(newTopic(index, 1))
	}
	requireTopics := func(view *View, getVersion func(index int) uint64) {
		for lookupIndex := range 4 * (topicCount + 1) {
			index := lookupIndex % (topicCount + 1)
			topic, expected := newTopic(index, getVersion(index)), Topic{}
			isExpected := index < topicCount && topic.Version > 0
			if isExpected {
				expected = topic
			}
			named, isNamed := view.GetTopic(topic.Name)
			identified, isIdentified := view.GetTopicByID(topic.ID)
			require.Equal(t, []any{expected, isExpected, expected, isExpected}, []any{named, isNamed, identified, isIdentified})
		}
		require.NotNil(t, view.topicIndex.byName.slots.Load())
		require.NotNil(t, view.topicIndex.byID.slots.Load())
	}
	requireTopics(first, func(int) uint64 { return 1 })

	changed := first.newSuccessor()
	require.Same(t, first.topicIndex, changed.topicIndex)
	changed.putTopic(newTopic(0, 2))
	requireTopics(changed, func(index int) uint64 { return []uint64{2, 1}[min(index, 1)] })
	dropped := changed.newSuccessor()
	dropped.dropTopic(newTopic(1, 0).ID)
	requireTopics(dropped, func(index int) uint64 { return []uint64{2, 0, 1}[min(index, 2)] })
	requireTopics(first, func(int) uint64 { return 1 })
}
