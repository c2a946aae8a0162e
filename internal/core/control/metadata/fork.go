package metadata

import (
	"cmp"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/peer/network"
	"github.com/churnlog/churnlog/internal/core/raft"
)

// Fork returns v as the separate cluster clusterID inherits it. The result has no address, so
// that nothing leads to the original cluster, and no controller replica. It keeps v.Version,
// so that the copies can find the newest of their views, on which one calls StartHistory.
func (v *View) Fork(clusterID identity.ClusterID) *View {
	forked := v.newSuccessor()
	forked.ClusterID, forked.InitialClusterID, forked.Version = clusterID, v.GetInitialClusterID(), v.Version
	forked.ClusterVersion = max(v.ClusterVersion, version.V2)
	for node := range v.Nodes() {
		node.Addresses, node.Lineages = network.Addresses{}, nil
		node.MaintenanceEndUnixMillis = 0 // as during its backup; it would keep the controller group from growing
		forked.putNode(node)
	}
	group, _ := v.GetGroup(identity.ControllerGroupID)
	group.Voters, group.PreferredLeader, group.IsCreating = nil, 0, false
	group.setMove(raft.Move{}, 0)
	forked.putGroup(group)
	return forked
}

// IsForking reports whether v is a result of Fork.
func (v *View) IsForking() bool {
	group, _ := v.GetGroup(identity.ControllerGroupID)
	return group.isForkingController()
}

func (g Group) isForkingController() bool {
	return g.ID == identity.ControllerGroupID && len(g.Voters) == 0
}

// GetInitialClusterID returns the ID that `init` gave this cluster or its earliest ancestor.
// Password salts derive from it, so that users can log in to a fork.
func (v *View) GetInitialClusterID() identity.ClusterID {
	return cmp.Or(v.InitialClusterID, v.ClusterID)
}
