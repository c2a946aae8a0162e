package cluster

import (
	"slices"

	"github.com/churnlog/churnlog/internal/identity"
	"github.com/churnlog/churnlog/internal/transport"
)

// maxRelayCount exceeds the depth of the tree. It ends the cycles that fallback sources can form.
const maxRelayCount = 24

// relayedCall is a request on its way to the controller leader. It travels from source to
// source until a node has a link to the leader, so that the leader needs no link to every node.
type relayedCall[Request any] struct {
	OriginID   identity.NodeID `cbor:"1,keyasint"`
	LeaderID   identity.NodeID `cbor:"2,keyasint"`
	RelayCount int             `cbor:"3,keyasint"`
	Request    Request         `cbor:"4,keyasint"`
}

// callLeader makes one attempt to invoke a method that handleAsLeader has registered.
func callLeader[Request, Response any](
	a *Agent, method transport.Method[Request, Response], leaderID identity.NodeID, request Request, done func(Response, error),
) {
	relayCall(a, method.Name, relayedCall[Request]{OriginID: a.GetNodeID(), LeaderID: leaderID, Request: request}, done)
}

func relayCall[Request, Response any](a *Agent, methodName string, call relayedCall[Request], done func(Response, error)) {
	nextID := call.LeaderID
	if sourceID := a.findRelay(call.LeaderID); sourceID != 0 && call.RelayCount < maxRelayCount {
		nextID = sourceID
		call.RelayCount++
	}
	callMember(a, transport.Method[relayedCall[Request], Response]{Name: methodName}, nextID, call, done)
}

// findRelay returns 0 if this node calls the leader itself. While the tree works, a call
// does not use a link that only the leader has needed, because that would keep it open.
func (a *Agent) findRelay(leaderID identity.NodeID) identity.NodeID {
	s := a.watcher.subscription
	usesLink := a.soft.links[leaderID] && (slices.Contains(a.reconciler.peerIDs, leaderID) || !a.watcher.hasContact())
	if leaderID == a.GetNodeID() || usesLink || s == nil || !a.soft.links[s.sourceID] || a.isControllerVoter() {
		return 0
	}
	return s.sourceID
}

// handleAsLeader registers a handler that runs only while a.controller is not nil.
func handleAsLeader[Request, Response any](
	a *Agent, method transport.Method[Request, Response], handler func(identity.NodeID, Request, func(Response, error)),
) {
	relayedMethod := transport.Method[relayedCall[Request], Response](method)
	relayedMethod.Handle(a.config.Transport, func(_ identity.NodeID, call relayedCall[Request], respond func(Response, error)) {
		switch {
		case call.LeaderID != a.GetNodeID():
			relayCall(a, method.Name, call, respond)
		case a.controller == nil:
			var noResponse Response
			respond(noResponse, errNotControllerLeader)
		default:
			handler(call.OriginID, call.Request, respond)
		}
	})
}
