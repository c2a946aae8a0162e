package replica_test

import (
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/data/replica"
)

// interceptor stands between a node's transport and its Host, so that a test can
// lose or delay Raft messages while the links stay up.
type interceptor struct {
	*replica.Host
	handleMessages func(from identity.NodeID, payload []byte)
}

func (i interceptor) HandleMessages(from identity.NodeID, payload []byte) {
	i.handleMessages(from, payload)
}

func interceptMessages(node *coretest.Node, handleMessages func(from identity.NodeID, payload []byte)) {
	node.Transport.SetReceiver(interceptor{Host: node.Host, handleMessages: handleMessages})
}

func dropMessages(node *coretest.Node) { interceptMessages(node, func(identity.NodeID, []byte) {}) }

func restoreMessages(node *coretest.Node) { node.Transport.SetReceiver(node.Host) }

// dropLeaderMessages makes every follower lose the Raft messages of the leader.
func (f *fixture) dropLeaderMessages() {
	leaderID := f.leader.Agent.GetNodeID()
	for _, follower := range f.followers {
		interceptMessages(follower, func(from identity.NodeID, payload []byte) {
			if from != leaderID {
				follower.Host.HandleMessages(from, payload)
			}
		})
	}
}

// deposeLeader makes the followers elect one of themselves while the old leader,
// whose messages are lost in both directions, still believes that it leads.
func (f *fixture) deposeLeader() *coretest.Node {
	leaderID := f.leader.Agent.GetNodeID()
	dropMessages(f.leader)
	f.dropLeaderMessages()
	for _, follower := range f.followers {
		follower.Host.HandlePeerDown(leaderID)
		follower.Host.HandlePeerUp(leaderID)
	}
	return f.waitForNewLeader()
}
