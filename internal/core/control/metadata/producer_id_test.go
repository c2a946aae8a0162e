package metadata

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/version"
)

func issueProducerID(view *View) int64 {
	return view.NewProducerID(time.Unix(2_000_000_000, 0), rand.New(rand.NewPCG(1, 0)))
}

func TestProducerIDsOfVersion1GrowWithTime(t *testing.T) {
	view, random, now := &View{}, rand.New(rand.NewPCG(1, 0)), time.Unix(2_000_000_000, 0)
	for range 100 {
		id := view.NewProducerID(now, random)
		require.NotEqual(t, id, view.NewProducerID(now, random))
		require.Less(t, id, view.NewProducerID(now.Add(timedIDUnitSeconds*time.Second), random))
		require.Less(t, id, view.NewProducerID(now.AddDate(100, 0, 0), random))
		require.GreaterOrEqual(t, view.NewProducerID(time.Unix(0, 0), random), int64(0))
	}
}

func TestProducerIDPrecedesOnlyLaterCreationsAndRecoveries(t *testing.T) {
	f := newFixture(t, 2)
	isBefore := func(producerID int64, group Group) bool {
		topic, _ := f.GetTopicByID(group.TopicID)
		return f.IsProducerIDBefore(producerID, topic.Epoch)
	}
	f.mustApply(f.newCreateTopic("old", []identity.NodeID{1}))
	old, version1ID := f.mustGetGroup(f.LastGroupID), issueProducerID(f.View)
	require.Zero(t, f.LastTopicEpoch, "a replica of cluster version 1 has no epoch")
	f.mustApply(Operation{ActivateVersion: &ActivateVersion{Version: version.V2, LastNodeID: f.LastNodeID}})
	earlyID := issueProducerID(f.View)
	group := f.createPartition(2)
	lateID := issueProducerID(f.View)
	require.False(t, isBefore(version1ID, old) || isBefore(earlyID, old) || isBefore(lateID, group))
	require.True(t, isBefore(version1ID, group) && isBefore(earlyID, group))

	restart := GroupRestart{GroupID: group.ID, NodeIDs: []identity.NodeID{1}}
	f.mustApply(Operation{Recover: &Recover{LostNodeIDs: []identity.NodeID{2}, Groups: []GroupRestart{restart}}})
	require.True(t, isBefore(lateID, group))
	require.False(t, isBefore(lateID, old) || isBefore(issueProducerID(f.View), group))
}

func TestProducerIDOrderSurvivesStaleViewsAndWraparound(t *testing.T) {
	newView := func(epoch TopicEpoch) *View {
		return &View{Counters: Counters{InitialClusterVersion: version.V2, ClusterVersion: version.V2, LastTopicEpoch: epoch}}
	}
	for _, epoch := range []TopicEpoch{maxEpochLead, 1<<16 - 1, 1 << 16, 1 << 40} {
		id := issueProducerID(newView(epoch))
		for _, view := range []*View{newView(epoch - maxEpochLead), newView(epoch + 1), newView(epoch + 64_000)} {
			require.False(t, view.IsProducerIDBefore(id, epoch))
			require.True(t, view.IsProducerIDBefore(id, epoch+1))
		}
	}
	for _, unissuedID := range []int64{7, issueProducerID(newView(30_000))} {
		require.False(t, newView(5).IsProducerIDBefore(unissuedID, 5))
	}
}
