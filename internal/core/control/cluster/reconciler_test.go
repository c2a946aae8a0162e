package cluster

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/raft"
)

// A founder that has lost its log can receive a later view in which the controller group
// has not reported yet. Its replica would apply the entries of that view a second time.
func TestControllerReplicaStartsOnlyFromTheFirstViewOfItsHistory(t *testing.T) {
	newJoin := func(name string) metadata.Join {
		return metadata.Join{Token: identity.Token{name[0]}, Name: name, Versions: version.Supported}
	}
	initial, err := metadata.NewInitialView(identity.ClusterID{1}, newJoin("founder"))
	require.NoError(t, err)
	founderID := initial.LastNodeID
	for _, first := range []*metadata.View{initial, initial.StartHistory(founderID, nil, identity.Token{1})} {
		set := assignmentSet{}.advance(first, founderID)
		assignment := set.assignments[0]
		require.Len(t, assignment.InitialVoters, 1)
		require.Equal(t, first.Encode(), assignment.InitialState)

		later, _, err := first.ApplyCommand(first.NewCommand(metadata.Operation{Join: new(newJoin("added"))}))
		require.NoError(t, err)
		require.Empty(t, set.advance(later, founderID).assignments[0].InitialVoters)
	}
}

func TestAssignmentsFromChangesEqualThoseFromAllRows(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	view, err := metadata.NewInitialView(identity.ClusterID{1}, metadata.Join{Name: "host-1", Versions: version.Supported})
	require.NoError(t, err)
	var set assignmentSet
	for step := range 3000 {
		group, _ := view.GetGroup(1 + identity.GroupID(random.Uint64N(uint64(view.LastGroupID))))
		nodeID, otherID := 1+identity.NodeID(random.IntN(3)), 1+identity.NodeID(random.IntN(3))
		operations := []metadata.Operation{
			{Join: &metadata.Join{Token: identity.Token{byte(nodeID)}, Name: fmt.Sprint("host-", nodeID), Versions: version.Supported}},
			{CreateTopic: &metadata.CreateTopic{
				ID: identity.NewToken(random), Name: fmt.Sprint("topic-", random.IntN(20)),
				Settings: view.ApplyDefaults(metadata.TopicSettings{ReplicaCount: 1}), Placements: [][]identity.NodeID{{nodeID}, {otherID}},
			}},
			{OpenMove: &metadata.OpenMove{GroupID: group.ID, Add: nodeID, Remove: otherID}},
			{ReportGroup: &metadata.ReportGroup{GroupID: group.ID, MoveVersion: group.Move.Version, MoveOutcome: raft.MoveCompleted, IsSealed: step%3 == 0}},
			{DeleteTopic: &metadata.DeleteTopic{ID: group.TopicID}},
		}
		view, _, _ = view.ApplyCommand(view.NewCommand(operations[:len(operations)-min(1, random.IntN(4))]...)) // some are refused
		if random.IntN(1+step%100) > 0 {
			continue
		}
		withoutHistory := assignmentSet{assignments: set.assignments}
		require.Equal(t, withoutHistory.hasRetiredReplica(view), set.hasRetiredReplica(view))
		require.Equal(t, withoutHistory.restartsLike(view, 1), set.restartsLike(view, 1))
		set = set.advance(view, 1)
		require.Equal(t, withoutHistory.advance(view, 1), set)
	}
}
