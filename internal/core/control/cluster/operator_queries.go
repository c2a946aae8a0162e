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
}
