package cluster

import (
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/peer/transport"
)

// LeaderMethod is a remote procedure that another package runs on the controller leader.
// Its calls travel along the tree, so they give the leader no further link.
type LeaderMethod[Request, Response any] transport.Method[Request, Response]

// Handle must be called on every node, because each may have to relay calls.
func (m LeaderMethod[Request, Response]) Handle(a *Agent, handler func(identity.NodeID, Request, func(Response, error))) {
	handleAsLeader(a, transport.Method[Request, Response](m), handler)
}

// Call makes one attempt, at the leader that this node knows.
func (m LeaderMethod[Request, Response]) Call(a *Agent, request Request, done func(Response, error)) {
	leaderID := a.GetLeader(identity.ControllerGroupID).NodeID
	if leaderID == 0 || !a.IsLive(leaderID) {
		var noResponse Response
		done(noResponse, errNoControllerLeader)
		return
	}
	callLeader(a, transport.Method[Request, Response](m), leaderID, request, done)
}
