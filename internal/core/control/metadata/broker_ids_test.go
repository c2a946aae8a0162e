package metadata

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/version"
)

func newVersionedFixture(t *testing.T, number version.Number) *fixture {
	f := newFixture(t, 1)
	view := *f.View
	view.ClusterVersion = number
	require.NoError(t, f.machine.Restore(view.Encode()))
	return f
}

func (f *fixture) joinAt(name, kafkaAddress string, replaces identity.NodeID) Node {
	join := f.newJoin(name, replaces)
	join.Join.Addresses.Kafka, join.Join.Versions = kafkaAddress+":9092", version.Supported
	f.mustApply(join)
	return f.FindNodes(name)[0]
}

func (f *fixture) retireNodes(nodes ...Node) {
	for _, node := range nodes {
		f.mustApply(newSetState(node.ID, NodeRemoving), newRetire(node.ID, false))
	}
}

func TestBrokerIDStaysWithItsAddressFromVersion4(t *testing.T) {
	for number, expected := range map[version.Number][]identity.BrokerID{version.V3: {2, 3, 4, 3}, version.V4: {4, 3, 2, 5}} {
		f := newVersionedFixture(t, number)
		f.retireNodes(f.joinAt("a", "a", 0), f.joinAt("b", "b", 0))
		require.NoError(t, f.machine.Restore(f.Encode()))
		added, b, a := f.joinAt("added", "added", 0), f.joinAt("b", "b", 0), f.joinAt("a", "a", 0)
		moved := f.joinAt("b", "elsewhere", b.ID)
		require.Equal(t, expected, []identity.BrokerID{added.BrokerID, b.BrokerID, a.BrokerID, moved.BrokerID}, "version %d", number)
		require.Equal(t, a.BrokerID, f.joinAt("a", "a", a.ID).BrokerID)
	}
}

func TestBrokerIDsAreBoundedWhenEveryNodeHasANewAddress(t *testing.T) {
	f, lastIndexes := newVersionedFixture(t, version.V4), map[identity.BrokerID]int{}
	for index := range 8 {
		f.joinAt(fmt.Sprint("host-", index+2), fmt.Sprint("host-", index+2), 0)
	}
	const nodeCount = 10
	for index := range 200 {
		node := f.joinAt("pod", fmt.Sprint("pod-", index), 0)
		if lastIndex, isReused := lastIndexes[node.BrokerID]; isReused {
			require.Greater(t, index-lastIndex, nodeCount)
		}
		lastIndexes[node.BrokerID] = index
		f.retireNodes(node)
	}
	require.Len(t, lastIndexes, nodeCount+1)
	require.Len(t, f.releasedBrokerIDs, nodeCount)
}
