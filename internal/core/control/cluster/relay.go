package cluster

import (
	"fmt"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/peer/transport"
)

const (
	// maxRelayCount exceeds the depth of the tree. It ends the cycles that fallback sources can form.
	maxRelayCount = 24
	// relayBatchCost limits a node to 25 batches of relayed calls per second.
	relayBatchCost = 40 * time.Millisecond
)

var errNoSource = fmt.Errorf("a node on the path to the controller leader is changing its source: %w", errcode.ErrUnavailable)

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
	switch s := a.watcher.subscription; {
	case call.RelayCount >= maxRelayCount || a.callsLeaderDirectly(call.LeaderID):
	case s == nil:
		var noResponse Response
		done(noResponse, errNoSource)
		return
	default:
		nextID = s.sourceID
		call.RelayCount++
	}
	callMember(a, transport.Method[relayedCall[Request], Response]{Name: methodName}, nextID, call, done)
}

// callsLeaderDirectly is false for a link that only the leader has needed, as long as the
// tree works, because calls would keep that link open. It is also false for a voter that
// hears from the leader only through another node.
func (a *Agent) callsLeaderDirectly(leaderID identity.NodeID) bool {
	w := a.watcher
	switch {
	case leaderID == a.GetNodeID():
		return true
	case a.isControllerVoter() || w.isRoot:
		return a.soft.links[leaderID] || !w.hasContact() || !w.subscription.isEstablished()
	default:
		return a.soft.links[leaderID] && (slices.Contains(a.reconciler.peerIDs, leaderID) || !w.hasContact())
	}
}

// handleAsLeader registers a handler that runs only while a.controller is not nil.
func handleAsLeader[Request, Response any](
	a *Agent, method transport.Method[Request, Response], handler func(identity.NodeID, Request, func(Response, error)),
) {
	relayedMethod := transport.Method[relayedCall[Request], Response](method)
	relayedMethod.Handle(a.config.Transport, func(_ identity.NodeID, call relayedCall[Request], respond func(Response, error)) {
		switch {
		case call.LeaderID != a.GetNodeID():
			a.relayBatch.add(func() { relayCall(a, method.Name, call, respond) })
		case a.controller == nil:
			var noResponse Response
			respond(noResponse, errNotControllerLeader)
		default:
			handler(call.OriginID, call.Request, respond)
		}
	})
}

// relayBatch makes the calls that a busy node relays share a packet, and a wake-up of their recipient.
type relayBatch struct {
	loop    sched.Queue
	calls   []func() // each belongs to a pending request, which bounds them
	flush   *sched.Trigger
	batches pacer
}

func newRelayBatch(loop sched.Queue) *relayBatch {
	b := &relayBatch{loop: loop}
	b.flush = sched.NewTrigger(loop, b.sendCalls) // callers wait for them even after the Agent stops
	return b
}

func (b *relayBatch) add(call func()) {
	b.calls = append(b.calls, call)
	b.flush.ScheduleAfter(b.batches.getDelay(b.loop.Now()))
}

func (b *relayBatch) sendCalls() {
	b.batches.addCost(b.loop.Now(), relayBatchCost)
	for _, call := range b.calls {
		call()
	}
	b.calls = nil
}
