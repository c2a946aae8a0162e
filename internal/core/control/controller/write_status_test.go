package controller

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/control/placement"
	"github.com/churnlog/churnlog/internal/core/raft"
)

func TestStatusCountsPartitionsBelowMinInSyncReplicas(t *testing.T) {
	versions := version.Range{Min: version.V1, Max: version.V3}
	view, err := metadata.NewInitialView(identity.ClusterID{1}, metadata.Join{Name: "host-1", Versions: versions})
	require.NoError(t, err)
	applyOperation := func(operation metadata.Operation) {
		t.Helper()
		view, _, err = view.ApplyCommand(view.NewCommand(operation))
		require.NoError(t, err)
	}
	for number := byte(2); number <= 3; number++ {
		applyOperation(metadata.Operation{Join: &metadata.Join{Token: identity.Token{number}, Name: fmt.Sprint("host-", number), Versions: versions}})
	}
	applyOperation(metadata.Operation{ActivateVersion: &metadata.ActivateVersion{Version: version.V3, LastNodeID: 3}})
	applyOperation(metadata.Operation{CreateTopic: &metadata.CreateTopic{
		ID: identity.Token{9}, Name: "events", Placements: [][]identity.NodeID{{1, 2, 3}},
		Settings: view.ApplyDefaults(metadata.TopicSettings{ReplicaCount: 3, MinQuorumSize: 2}),
	}})
	topic, _ := view.GetTopic("events")
	groupID := topic.Groups[0]
	getStatus := func() Status {
		s := newSurvey(view, addressStub{})
		for _, node := range s.nodes {
			node.IsLive, node.isConfirmed = true, true
		}
		s.recordLeader(1, GroupHealth{GroupID: groupID, Term: 2, HealthyVoterCount: 1})
		return s.summarize(placement.Plan{InternalReplicaCount: 1})
	}
	creating := newSurvey(view, addressStub{}).summarize(placement.Plan{InternalReplicaCount: 1})
	require.Zero(t, creating.Writes, "no client can use a partition that is being created")
	require.Equal(t, 2, creating.CreatingGroupCount, "the partition and the controller")

	applyOperation(metadata.Operation{ReportGroup: &metadata.ReportGroup{GroupID: groupID}})
	require.Equal(t, WriteStatus{PartitionCount: 1}, getStatus().Writes)

	applyOperation(metadata.Operation{Recover: &metadata.Recover{
		LostNodeIDs: []identity.NodeID{2, 3}, Groups: []metadata.GroupRestart{{GroupID: groupID, NodeIDs: []identity.NodeID{1}}},
	}})
	group, _ := view.GetGroup(groupID)
	applyOperation(metadata.Operation{ReportGroup: &metadata.ReportGroup{GroupID: groupID, MoveVersion: group.Move.Version, MoveOutcome: raft.MoveCompleted}})
	status := getStatus()
	require.Equal(t, WriteStatus{PartitionCount: 1, BelowMinQuorumCount: 1}, status.Writes)
	require.Regexp(t, `min\.insync\.replicas[^:]*: events/0`, fmt.Sprint(status.Blockers))
}
