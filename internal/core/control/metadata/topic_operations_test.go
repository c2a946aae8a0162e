package metadata

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
)

func TestAlterTopicAddsPartitionsOnceAndAtomically(t *testing.T) {
	f := newFixture(t, 3)
	first := f.createPartition(1, 2)
	newAlteration := func(partitionCount int, placements ...[]identity.NodeID) Operation {
		return Operation{AlterTopic: &AlterTopic{
			ID: first.TopicID, RetentionTime: new(time.Hour), PartitionCount: &partitionCount, Placements: placements,
		}}
	}
	f.requireRefused(newAlteration(MaxPartitionCount+1), ErrInvalidPartitionCount)
	f.requireRefused(newAlteration(3, []identity.NodeID{2, 3}), ErrStale)
	f.requireRefused(newAlteration(3, []identity.NodeID{2, 3}, []identity.NodeID{3}), ErrStale)

	command := f.mustApply(newAlteration(3, []identity.NodeID{2, 3}, []identity.NodeID{3, 1}))
	topic, _ := f.GetTopic("events")
	require.Equal(t, time.Hour, topic.Settings.RetentionTime)
	require.Equal(t, []identity.GroupID{first.ID, first.ID + 1, first.ID + 2}, topic.Groups)
	last := f.mustGetGroup(topic.Groups[2])
	require.True(t, last.IsCreating)
	require.EqualValues(t, 2, last.Partition)
	require.EqualValues(t, 3, last.PreferredLeader)

	f.requireUnchanged(command, nil)
	f.requireRefused(newAlteration(2), ErrInvalidPartitionCount)

	f.mustApply(newDeleteTopic(topic.ID))
	f.requireRefused(newAlteration(4, []identity.NodeID{1, 2}), ErrTopicNotFound)
	f.mustApply(newSealReport(first.ID))
	_, exists := f.GetTopic("events")
	require.False(t, exists)
}
