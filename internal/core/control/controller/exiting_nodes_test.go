package controller_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
)

func (f *fixture) joinForBrokerID(name, hostName string) identity.BrokerID {
	node := f.AddNode(name)
	node.HostName = hostName
	node.Start()
	node.WaitUntilReady()
	return f.getNodeStatus(node.Agent.GetNodeID()).BrokerID
}

func TestBrokerIDIsReusedOnlyAfterItsProcessHasExited(t *testing.T) {
	runFixtures(t, layout{nodeCount: 4, partitionCount: 3, replicaCount: 3}, func(t *testing.T, f *fixture) {
		removed := f.getController()
		original := f.getNodeStatus(removed.Agent.GetNodeID())
		f.RemoveNode(original.ID)
		require.EqualValues(t, 5, f.joinForBrokerID(original.Name, "first"))

		removed.PowerOff()
		require.EqualValues(t, 6, f.joinForBrokerID("second", "second"), "idle clients have the old address of the ID")
		require.Equal(t, original.BrokerID, f.joinForBrokerID("third", removed.HostName))
	})
}

// The Go runtime never frees the descriptors of the goroutines that a burst of connections needs.
func TestDialsOfAJoinDoNotGrowWithPastRebuilds(t *testing.T) {
	f := newFixture(t, 1, layout{nodeCount: 6, partitionCount: 1, replicaCount: 3})
	node := f.AddNode("rebuilt")
	node.Start()
	node.WaitUntilReady()
	const rebuildCount = 20
	for range rebuildCount {
		node.Rebuild()
	}
	leader := f.getController()
	initialDialCount := leader.Transport.GetStats().DialCount
	node.Rebuild()
	require.Less(t, leader.Transport.GetStats().DialCount-initialDialCount, uint64(rebuildCount/2))
}
