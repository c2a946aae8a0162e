package cluster

import (
	"errors"
	"fmt"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/peer/fence"
	"github.com/churnlog/churnlog/internal/core/peer/transport"
)

const (
	// leaderSearchTimeout is how long a call looks for the controller leader. It covers
	// a leadership transfer and the election after a crash.
	leaderSearchTimeout  = 500 * time.Millisecond
	leaderSearchInterval = 20 * time.Millisecond
	// syncRetryDelay separates the calls of SyncView that the Agent repeats until one succeeds.
	syncRetryDelay = 200 * time.Millisecond
)

var (
	errStopped            = fmt.Errorf("this node is stopping or was removed: %w", errcode.ErrUnavailable)
	errNoControllerLeader = fmt.Errorf("no controller leader is known: %w", errcode.ErrUnavailable)
)

// SyncView calls done with a view that is at least as new as the controller's was at
// the call. Concurrent calls share a request.
func (a *Agent) SyncView(done func(*metadata.View, error)) { a.viewSync.call(done) }

func (a *Agent) fetchLatestView(done func(*metadata.View, error)) {
	callController(a, readViewMethod, a.getViewVersion(), a.views.newViewReceiver(done))
}

// Submit sends request to the controller, and calls done once the change is committed
// and in the local view. The caller may repeat it after a retryable error, with
// request.FirstViewVersion once an error has wrapped errcode.ErrUnknownOutcome.
func (a *Agent) Submit(request controller.Request, done func(*metadata.View, error)) {
	scope, needsTicket := request.GetScope()
	deadline := a.now().Add(linkCallTimeout)
	isAbandoned := func() bool { return a.now().After(deadline) || request.IsAbandoned != nil && request.IsAbandoned() }
	call := fence.Call[viewUpdate]{
		ReserveTicket: func(done func(fence.Ticket, error)) {
			scope.HasPriority = request.Ticket != fence.Ticket{} && !isAbandoned()
			callControllerOnce(a, reserveMethod, scope, done)
		},
		IsAbandoned: isAbandoned,
		SendRequest: func(ticket fence.Ticket, done func(viewUpdate, error)) {
			request.Ticket = ticket
			callControllerOnce(a, submitMethod, submission{Request: request, ViewVersion: a.getViewVersion()}, done)
		},
	}
	// Each attempt reserves its own ticket, because the leader redeems it even if it then refuses the request.
	retryControllerCall(a, func(done func(viewUpdate, error)) {
		if needsTicket {
			call.Start(done)
		} else {
			call.SendRequest(fence.Ticket{}, done)
		}
	}, func(update viewUpdate, submissionErr error) {
		a.views.newViewReceiver(func(view *metadata.View, err error) {
			if err != nil && submissionErr == nil { // not wrapped, because its code would deny the commit
				err = fmt.Errorf("update the view: %s: %w", err.Error(), errcode.ErrUnknownOutcome)
			}
			done(view, err)
		})(update, submissionErr)
	})
}

// GetClusterStatus calls done with a status that the controller leader collected
// after the call. If no leader answers, the status describes what this node knows.
// It fails only on a node that is not a current member.
func (a *Agent) GetClusterStatus(done func(controller.Status, error)) {
	a.GetScopedStatus(controller.StatusScope{}, done)
}

// GetScopedStatus is GetClusterStatus, but the status may be limited to scope.
func (a *Agent) GetScopedStatus(scope controller.StatusScope, done func(controller.Status, error)) {
	callController(a, statusMethod, scope, func(status controller.Status, err error) {
		if err != nil && a.checkMember() == nil {
			status, err = controller.EstimateStatus(a.GetView(), a, a.config.Host, err), nil
			status.Blockers = append(a.survey.describeWait(), status.Blockers...)
		}
		done(status, err)
	})
}

func (a *Agent) checkMember() error {
	switch nodeID := a.GetNodeID(); {
	case a.GetView() != nil:
		return a.checkRunning()
	case nodeID != 0:
		return fmt.Errorf("node %d is a member, and waits for a peer to supply the cluster metadata: %w", nodeID, errcode.ErrUnavailable)
	default:
		return a.joiner.describeWait()
	}
}

// callController invokes method on the controller leader, with the retries of retryControllerCall.
func callController[Request, Response any](
	a *Agent, method transport.Method[Request, Response], request Request, done func(Response, error),
) {
	retryControllerCall(a, func(done func(Response, error)) { callControllerOnce(a, method, request, done) }, done)
}

// retryControllerCall repeats only attempts that had no effect, for leaderSearchTimeout,
// and only if there was a leader recently, so that a long outage delays no caller.
func retryControllerCall[Response any](a *Agent, startAttempt func(done func(Response, error)), done func(Response, error)) {
	if err := a.checkMember(); err != nil {
		var noResponse Response
		done(noResponse, err)
		return
	}
	deadline := a.now().Add(leaderSearchTimeout)
	var finishAttempt func(Response, error)
	finishAttempt = func(response Response, err error) {
		hadNoEffect := errors.Is(err, errcode.ErrNotLeader) || errors.Is(err, errcode.ErrUnavailable)
		if hadNoEffect && !a.isStopped && a.watcher.hasContact() && a.now().Before(deadline) {
			a.config.Loop.PostAfter(leaderSearchInterval, func() { startAttempt(finishAttempt) })
			return
		}
		done(response, err)
	}
	startAttempt(finishAttempt)
}

func callControllerOnce[Request, Response any](
	a *Agent, method transport.Method[Request, Response], request Request, done func(Response, error),
) {
	a.RefreshLeaders([]identity.GroupID{identity.ControllerGroupID}, func() {
		if leaderID := a.GetLeader(identity.ControllerGroupID).NodeID; leaderID != 0 && a.IsLive(leaderID) {
			callLeader(a, method, leaderID, request, done)
		} else {
			var noResponse Response
			done(noResponse, errNoControllerLeader)
		}
	})
}

// callMember invokes method once the link to nodeID is up. A silent node then costs
// dialTimeout, and a slow operation still gets linkCallTimeout.
func callMember[Request, Response any](
	a *Agent, method transport.Method[Request, Response], nodeID identity.NodeID, request Request, done func(Response, error),
) {
	t := a.config.Transport
	if nodeID == a.GetNodeID() || a.soft.links[nodeID] {
		method.Call(t, nodeID, request, linkCallTimeout, done)
		return
	}
	probeMethod.Call(t, nodeID, a.describePresence(), t.ScaleTimeout(dialTimeout), func(_ probeResponse, err error) {
		if err != nil {
			var noResponse Response
			done(noResponse, err)
			return
		}
		method.Call(t, nodeID, request, linkCallTimeout, done)
	})
}
