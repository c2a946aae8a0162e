package cluster

import (
	"fmt"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/control/placement"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/peer/fence"
	"github.com/churnlog/churnlog/internal/core/peer/transport"
)

// These two bound how often the controller leader polls all nodes.
const (
	minStatusInterval      = 50 * time.Millisecond
	statusIntervalPerNode  = 500 * time.Microsecond
	statusIntervalPerGroup = 40 * time.Microsecond
)

var errNotControllerLeader = fmt.Errorf("controller group: %w", errcode.ErrNotLeader)

// The methods that only the controller leader serves.
var (
	admitMethod   = transport.Method[metadata.Join, identity.NodeID]{Name: "controller.admit"}
	reserveMethod = transport.Method[fence.Scope, fence.Ticket]{Name: "controller.reserve"}
	submitMethod  = transport.Method[submission, viewUpdate]{Name: "controller.submit"}
	// The request of readViewMethod is the caller's view version.
	readViewMethod = transport.Method[uint64, viewUpdate]{Name: "controller.read_view"}
	reportMethod   = transport.Method[controller.Report, controller.ReportResponse]{Name: "controller.report"}
	// A leader that supports no cluster version above 3 ignores the scope.
	statusMethod = transport.Method[controller.StatusScope, controller.Status]{Name: "controller.status"}
)

type submission struct {
	Request     controller.Request `cbor:"1,keyasint"`
	ViewVersion uint64             `cbor:"2,keyasint"`
}

// updateController runs one Controller for each term in which status, that of the local
// controller replica, is serving.
func (a *Agent) updateController(status replica.Status) {
	if a.controller != nil && (!status.IsServing || status.Term != a.controller.GetTerm()) {
		a.controller.Close()
		a.controller = nil
	}
	if a.controller == nil && status.IsServing {
		a.controller = controller.Start(controller.Config{
			Loop:       a.config.Loop,
			WorkQueue:  a.workQueue,
			Logger:     a.config.Logger,
			Transport:  a.config.Transport,
			Host:       a.config.Host,
			Clock:      a.config.Clock,
			SoftState:  a,
			JoinLog:    &a.joinLog,
			NodeID:     a.GetNodeID(),
			Term:       status.Term,
			Limits:     placement.DefaultLimits(a.config.DeadNodeTimeout),
			Verdicts:   a.watcher.verdicts.verdicts,
			OnVerdicts: a.watcher.publishVerdicts,

			ResetOffsets: a.config.ResetOffsets,
		}, a.GetView())
		a.watcher.tick()
		a.reconciler.finishViewRecovery()
	}
	a.watcher.step.Schedule()
}

func (a *Agent) registerControllerMethods() {
	handleAsLeader(a, admitMethod, func(_ identity.NodeID, join metadata.Join, respond func(identity.NodeID, error)) {
		if !a.guard.TrustsViewAddresses() { // the new node would dial them
			respond(0, fmt.Errorf("the controller leader has yet to commit its new address: %w", errcode.ErrUnavailable))
			return
		}
		a.controller.AdmitNode(join, respond)
	})
	handleAsLeader(a, reserveMethod, func(_ identity.NodeID, scope fence.Scope, respond func(fence.Ticket, error)) {
		a.controller.ReserveTicket(scope, func(ticket fence.Ticket) { respond(ticket, nil) })
	})
	handleAsLeader(a, submitMethod, func(_ identity.NodeID, request submission, respond func(viewUpdate, error)) {
		a.controller.Submit(request.Request, a.views.newViewResponder(request.ViewVersion, respond))
	})
	handleAsLeader(a, readViewMethod, func(_ identity.NodeID, viewVersion uint64, respond func(viewUpdate, error)) {
		a.controller.ConfirmLeadership(a.views.newViewResponder(viewVersion, respond))
	})
	handleAsLeader(a, reportMethod, func(from identity.NodeID, report controller.Report, respond func(controller.ReportResponse, error)) {
		respond(a.controller.HandleReport(from, report), nil)
	})
	handleAsLeader(a, statusMethod, func(_ identity.NodeID, scope controller.StatusScope, respond func(controller.Status, error)) {
		if scope == (controller.StatusScope{}) {
			a.statusPoll.call(respond)
		} else {
			a.controller.CollectNodeStatus(scope, respond)
		}
	})
}

// getStatusInterval grows with the cost of a status, so that clients which wait for a change take a constant part of the nodes' time.
func getStatusInterval(view *metadata.View) time.Duration {
	return max(minStatusInterval, time.Duration(view.CountNodes())*statusIntervalPerNode, time.Duration(view.CountGroups())*statusIntervalPerGroup)
}

func (a *Agent) collectStatus(done func(controller.Status, error)) {
	if a.controller == nil {
		done(controller.Status{}, errNotControllerLeader)
		return
	}
	a.statusPoll.minInterval = getStatusInterval(a.GetView())
	a.controller.CollectStatus(done)
}
