package lineage_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/peer/transport"
)

var pingMethod = transport.Method[struct{}, struct{}]{Name: "test.ping"}

// requireNewConnections makes handshakes beside the link of two nodes, as catch-ups do.
func (f *fixture) requireNewConnections(dialer, acceptor *coretest.Node) {
	pingMethod.Handle(acceptor.Transport, func(_ identity.NodeID, _ struct{}, respond func(struct{}, error)) { respond(struct{}{}, nil) })
	for range 3 {
		f.Simulator.RunFor(2 * settleTime)
		require.Contains(f.t, acceptor.Agent.ListLinkedNodes(), dialer.Agent.GetNodeID())
		_, err := coretest.Await(dialer, func(done func(struct{}, error)) {
			pingMethod.CallAddress(dialer.Transport, acceptor.GetPeerAddress(), struct{}{}, time.Second, done)
		})
		require.NoError(f.t, err)
	}
}

// Cluster version 1 commits no lineage, like a cluster whose controller waits for a catch-up.
func TestRefusedCopyDoesNotMakeItsOriginalAnOldCopy(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, 3, version.V1)
	original := f.Nodes[2]
	f.reboot(original)
	duplicate := f.addCopy(original)
	f.Fabric.Partition([]string{original.HostName}, []string{duplicate.HostName})
	duplicate.Start()
	f.requireNewConnections(original, f.Nodes[0])
}

func TestAcceptedOldCopyIsNotHeldAgain(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, 3, version.V1)
	original := f.Nodes[2]
	f.reboot(original)
	restored := f.addCopy(original)
	f.reboot(original)
	f.reboot(original)
	original.Kill()
	restored.Start()
	f.requireNewConnections(restored, f.Nodes[0])
}
