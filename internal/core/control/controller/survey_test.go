package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/control/placement"
	"github.com/churnlog/churnlog/internal/core/peer/network"
)

// addressStub is a SoftState that knows no address.
type addressStub struct{ SoftState }

func (addressStub) GetAddresses(identity.NodeID) network.Addresses { return network.Addresses{} }

func TestPlannedChangesCountAsInProgress(t *testing.T) {
	const groupID, nodeID = identity.ControllerGroupID, 1
	view, err := metadata.NewInitialView(identity.ClusterID{1}, metadata.Join{Name: "host-1"})
	require.NoError(t, err)
	view, _, err = view.ApplyCommand(view.NewCommand(metadata.Operation{ReportGroup: &metadata.ReportGroup{GroupID: groupID}}))
	require.NoError(t, err)

	tests := map[string]struct {
		planned               []metadata.Operation
		isHealthy, isBalanced bool
	}{
		"nothing":    {isHealthy: true, isBalanced: true},
		"leader":     {planned: []metadata.Operation{{SetPreferredLeader: &metadata.SetPreferredLeader{GroupID: groupID}}}, isHealthy: true},
		"move":       {planned: []metadata.Operation{{OpenMove: &metadata.OpenMove{GroupID: groupID}}}},
		"retirement": {planned: []metadata.Operation{{RetireNode: &metadata.RetireNode{NodeID: nodeID}}}},
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			s := newSurvey(view, addressStub{})
			s.nodes[nodeID].IsLive, s.nodes[nodeID].isConfirmed = true, true
			s.recordLeader(nodeID, GroupHealth{GroupID: groupID, Term: 2, HealthyVoterCount: 1})

			status := s.summarize(placement.Plan{Operations: test.planned, InternalReplicaCount: 1})
			require.True(t, status.IsAvailable)
			require.Equal(t, test.isHealthy, status.IsHealthy)
			require.Equal(t, test.isBalanced, status.IsBalanced)
		})
	}
}
