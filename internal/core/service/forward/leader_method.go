package forward

import (
	"errors"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/peer/network"
)

// LeaderMethod is a Method that the leader of a group serves.
type LeaderMethod[Request, Response any] struct {
	Name string
	// IsRepeatable reports whether a request may be sent again after an unknown outcome.
	IsRepeatable func(*Request) bool
}

type leaderRequest[Request any] struct {
	GroupID identity.GroupID `cbor:"1,keyasint"`
	Request Request          `cbor:"2,keyasint"`
}

type leaderResponse[Response any] struct {
	Response        Response          `cbor:"1,keyasint"`
	Err             *errcode.Error    `cbor:"2,keyasint,omitempty"`
	Leader          replica.Leader    `cbor:"3,keyasint,omitzero"`
	LeaderAddresses network.Addresses `cbor:"10,keyasint,omitzero"`
}

func (m LeaderMethod[Request, Response]) getMethod() Method[leaderRequest[Request], leaderResponse[Response]] {
	return Method[leaderRequest[Request], leaderResponse[Response]]{Name: m.Name}
}

// Handle registers the handler of m. It calls respond exactly once, with errcode.ErrNotLeader
// if this node does not lead the group. The response is encoded before respond returns.
func (m LeaderMethod[Request, Response]) Handle(r *Router, handler func(groupID identity.GroupID, request *Request, respond func(Response, error))) {
	m.getMethod().Handle(r, func(received leaderRequest[Request], respond func(leaderResponse[Response], error)) {
		handler(received.GroupID, &received.Request, func(response Response, err error) {
			leader, addresses := r.server.addHint(received.GroupID, replica.Leader{}, err)
			respond(leaderResponse[Response]{response, encodeError(err), leader, addresses}, nil)
		})
	})
}

// Call invokes m on the leader of a group, which it looks for until timeout, or for cutOffSearchTimeout
// on a node that is cut off. done runs exactly once, in a later task.
func (m LeaderMethod[Request, Response]) Call(r *Router, groupID identity.GroupID, request Request, timeout time.Duration, done func(Response, error)) {
	loop := r.config.Loop
	deadline, cutOffDeadline := loop.Now().Add(timeout), loop.Now().Add(cutOffSearchTimeout)
	search := &route{router: r, groupID: groupID, searchDeadline: deadline}
	var sendRequest func()
	sendRequest = func() {
		chosen, sent := search.chooseDestination(), leaderRequest[Request]{groupID, request}
		attemptTimeout := max(deadline.Sub(loop.Now()), leaderSearchInterval)
		m.getMethod().Call(r, chosen.nodeID, sent, attemptTimeout, func(received leaderResponse[Response], err error) {
			if err == nil {
				err = decodeError(received.Err)
			}
			outcome := err
			if errors.Is(err, errcode.ErrUnknownOutcome) && m.IsRepeatable(&request) {
				outcome = errcode.ErrUnavailable
			}
			r.config.Cluster.ObserveNewNode(received.Leader.NodeID, received.LeaderAddresses)
			search.recordOutcome(chosen, received.Leader, outcome)
			if !loop.Now().Before(deadline) {
				search.awaitedChannel = nil
			}
			if delay, isRetried := search.planRetry(); isRetried && isRefusal(outcome) && (loop.Now().Before(cutOffDeadline) || !search.isCutOff()) {
				loop.PostAfter(delay, sendRequest)
				return
			}
			done(received.Response, err)
		})
	}
	sendRequest()
}
