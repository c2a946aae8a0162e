package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

func TestActiveGroupLosesOnlyOldOffsetsOfUnsubscribedTopics(t *testing.T) {
	for clusterVersion, expectedCounts := range map[version.Number][]int{version.V3: {3, 3, 3}, version.V4: {3, 2, 1}} {
		f := newMachineFixture(t)
		view, err := metadata.NewInitialView(identity.ClusterID{1}, metadata.Join{Name: "n1", Token: identity.Token{1}, Versions: version.Range{Min: 1, Max: clusterVersion}})
		require.NoError(t, err)
		for index, name := range []string{"subscribed", "committed", "abandoned"} { // with the partition IDs of newOffsets
			view, _, err = view.ApplyCommand(view.NewCommand(metadata.Operation{CreateTopic: &metadata.CreateTopic{
				ID: identity.Token{2, byte(index)}, Name: name, Settings: view.ApplyDefaults(metadata.TopicSettings{}), Placements: [][]identity.NodeID{{1}},
			}}))
			require.NoError(t, err)
		}
		f.view = view
		join := newJoin("range")
		join.Member.Protocols[0].Metadata = (&kmsg.ConsumerMemberMetadata{Topics: []string{"subscribed"}}).AppendTo(nil)
		require.NoError(t, f.submitRequest(Request{Sender: Sender{MemberID: "a"}, Join: join}))
		f.formGroup()
		require.NoError(t, f.commitOffsets(f.newSender("a"), newOffsets(3)...))
		scanAfter := func(elapsed time.Duration, expectedCount int) {
			f.now = f.now.Add(elapsed)
			if command := f.PlanCommand(f.now); command != nil {
				require.NoError(t, f.Apply(testTerm, command).Err)
			}
			requireConsistentState(t, f.Machine)
			require.Equal(t, newOffsets(expectedCount), f.getCurrentGroup().Offsets)
			require.Nil(t, f.PlanCommand(f.now.Add(expiryScanInterval)), "a scan without an effect needs no command")
		}
		scanAfter(0, 3)
		scanAfter(offsetRetention-time.Hour, expectedCounts[0])
		require.NoError(t, f.commitOffsets(f.newSender("a"), newOffsets(2)[1]))
		scanAfter(time.Hour, expectedCounts[1])
		scanAfter(offsetRetention, expectedCounts[2])
	}
}
