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
		require.Equal(t, original.BrokerID, f.joinForBrokerID("second", "second"))
	})
}
