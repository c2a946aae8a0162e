package cluster

import (
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

// RelayJoin acts as if an empty node had asked this one to join.
func (a *Agent) RelayJoin(join metadata.Join, done func(identity.NodeID, error)) {
	join.Versions = a.config.Versions
	callController(a, admitMethod, join, done)
}

// RelayReport acts as if a watcher had sent the report of originID.
func (a *Agent) RelayReport(originID identity.NodeID, report controller.Report, done func(struct{}, error)) {
	leaderID := a.GetLeader(identity.ControllerGroupID).NodeID
	relayCall(a, reportMethod.Name, relayedCall[controller.Report]{OriginID: originID, LeaderID: leaderID, Request: report}, done)
}
