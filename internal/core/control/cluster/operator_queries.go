package cluster

import (
	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/peer/transport"
)

// The queries of operators, which only the controller leader serves.
var (
	checkStopMethod    = transport.Method[[]identity.NodeID, controller.StopCheck]{Name: "controller.check_stop"}
	previewDrainMethod = transport.Method[identity.NodeID, controller.DrainPreview]{Name: "controller.preview_drain"}
	listMovesMethod    = transport.Method[struct{}, codec.Document]{Name: "controller.list_moves"} // of []controller.MoveStatus
)

// CheckStop calls Controller.CheckStop on the controller leader.
func (a *Agent) CheckStop(nodeIDs []identity.NodeID, done func(controller.StopCheck, error)) {
	callController(a, checkStopMethod, nodeIDs, done)
}

// PreviewDrain calls Controller.PreviewDrain on the controller leader.
func (a *Agent) PreviewDrain(nodeID identity.NodeID, done func(controller.DrainPreview, error)) {
	callController(a, previewDrainMethod, nodeID, done)
}

// ListMoves calls Controller.ListMoves on the controller leader. Concurrent calls share a result.
func (a *Agent) ListMoves(done func([]controller.MoveStatus, error)) {
	callController(a, listMovesMethod, struct{}{}, func(encoded codec.Document, err error) {
		a.workQueue.Post(func() {
			var moves []controller.MoveStatus
			if err == nil {
				moves, err = codec.Unmarshal[[]controller.MoveStatus](encoded)
			}
			a.config.Loop.Post(func() { done(moves, err) })
		})
	})
}

func (a *Agent) registerOperatorQueries() {
	handleAsLeader(a, checkStopMethod, func(_ identity.NodeID, nodeIDs []identity.NodeID, respond func(controller.StopCheck, error)) {
		a.controller.CheckStop(nodeIDs, respond)
	})
	handleAsLeader(a, previewDrainMethod, func(_, nodeID identity.NodeID, respond func(controller.DrainPreview, error)) {
		a.controller.PreviewDrain(nodeID, respond)
	})
	var moveListing *sharedCall[codec.Document]
	moveListing = newSharedCall(a.config.Loop, minStatusInterval, func(done func(codec.Document, error)) {
		if a.controller == nil {
			done(nil, errNotControllerLeader)
			return
		}
		moveListing.minInterval = getStatusInterval(a.GetView())
		a.controller.ListMoves(func(moves []controller.MoveStatus, err error) {
			a.workQueue.Post(func() {
				encoded := codec.Marshal(moves)
				a.config.Loop.Post(func() { done(encoded, err) })
			})
		})
	})
	handleAsLeader(a, listMovesMethod, func(_ identity.NodeID, _ struct{}, respond func(codec.Document, error)) {
		moveListing.call(respond)
	})
	controller.InspectMethod.Handle(a.config.Transport, a.handleInspection)
}

func (a *Agent) handleInspection(_ identity.NodeID, groupIDs []identity.GroupID, respond func(controller.NodeInspection, error)) {
	lag := a.startLagCheck(groupIDs)
	lag.waitForFollowers(func() { respond(a.inspectGroups(groupIDs, lag), nil) })
}

func (a *Agent) inspectGroups(groupIDs []identity.GroupID, lag *lagCheck) controller.NodeInspection {
	response := controller.NodeInspection{Transfers: a.config.ListTransfers(), IsDeparting: a.isDeparting, DiskLevel: a.config.Store.GetDiskLevel()}
	response.Observation, response.AdvancingTargets = new(a.reporter.buildObservation()), a.config.Host.ListAdvancingTargets()
	for _, groupID := range groupIDs {
		status, _ := a.config.Host.GetStatus(groupID)
		if !status.IsServing {
			continue
		}
		healthyIDs := []identity.ReplicaID{status.ReplicaID}
		for _, follower := range a.config.Host.ListFollowers(groupID) {
			if lag.isCaughtUp(groupID, follower) {
				healthyIDs = append(healthyIDs, follower.Member.ReplicaID)
			}
		}
		response.Groups = append(response.Groups,
			controller.GroupInspection{GroupID: groupID, Term: status.Term, SizeBytes: status.SizeBytes, HealthyReplicaIDs: healthyIDs})
	}
	return response
}
