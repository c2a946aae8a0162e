package simulation

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/peer/health"
)

func TestVerdictIsRequiredExactlyIfAFaultyLinkIsInUse(t *testing.T) {
	const faultyID, reachableID, unreachableID = 1, 2, 3
	for _, test := range []struct {
		name         string
		peerIDs      []identity.NodeID // each shares one group with faultyID
		earlierState health.State
		isRequired   bool
	}{
		{"no group", nil, health.Healthy, false},
		{"only a reachable peer", []identity.NodeID{reachableID}, health.Healthy, false},
		{"an unreachable peer", []identity.NodeID{reachableID, unreachableID}, health.Healthy, true},
		{"only a reachable peer after a verdict", []identity.NodeID{reachableID}, health.Disconnected, true},
		{"no group after a verdict", nil, health.Delayed, true},
	} {
		t.Run(test.name, func(t *testing.T) {
			var groups []metadata.Group
			for _, peerID := range test.peerIDs {
				groups = append(groups, metadata.Group{Voters: []identity.Member{{NodeID: faultyID}, {NodeID: peerID}}})
			}
			verdict := expectedVerdict{faultyID: faultyID, reachableIDs: []identity.NodeID{reachableID}}
			verdict.recordStates([]health.State{test.earlierState})
			verdict.recordStates([]health.State{health.Healthy})
			require.Equal(t, test.isRequired, verdict.isRequired(slices.Values(groups)))
		})
	}
}

func TestLastingFaultCoversMachinesAddedBeforeItsRepair(t *testing.T) {
	s := newSimulation(1, nil)
	s.addMachine("")
	var impaired []*machine
	s.setLastingFault(func(m *machine) { impaired = append(impaired, m) })
	s.addMachine("")
	s.repairFaults()
	s.addMachine("")
	require.True(t, slices.Equal(s.machines[:2], impaired), "the fault covered %d machines, expected the first 2", len(impaired))
}
