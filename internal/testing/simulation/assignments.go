package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

const (
	assignmentProbability = 0.15
	assignmentInterval    = time.Second
	// The encoding of an assignment in a view.
	viewAssignmentBytes   = 1
	viewAssignedNodeBytes = 8
)

var countReassignment = newCounter("operator.reassignment")

// assignmentWorkload assigns partitions to random nodes, or cancels that. Every assignment that remains must take effect.
type assignmentWorkload struct {
	baseWorkload
	random *rand.Rand
}

func newAssignmentWorkload(s *simulation) workload {
	random := s.newRandomStream("assignments")
	if !drawBool(random, assignmentProbability) {
		return inactiveWorkload{}
	}
	return &assignmentWorkload{baseWorkload{s}, random}
}

func (w *assignmentWorkload) start() {
	w.simulation.repeatActionWith(w.random, assignmentInterval, w.sendAssignment)
}

func (w *assignmentWorkload) sendAssignment() {
	s := w.simulation
	p, topic := chooseOne(w.random, s.listProcesses()...), chooseOne(w.random, s.operator.listTopics()...)
	if p == nil || s.isConverging || len(topic.Groups) == 0 {
		return
	}
	var nodeIDs []identity.NodeID
	for node := range s.view.Nodes() {
		if node.State == metadata.NodeActive && !node.IsInMaintenance() {
			nodeIDs = slices.Insert(nodeIDs, w.random.IntN(len(nodeIDs)+1), node.ID)
		}
	}
	assignment := metadata.Assignment{Partition: w.random.Int32N(int32(len(topic.Groups)))}
	if drawBool(w.random, 0.8) {
		assignment.Nodes = nodeIDs[:min(len(nodeIDs), topic.Settings.ReplicaCount)]
	}
	request := controller.Request{AlterTopic: &controller.AlterTopic{ID: topic.ID, Assignments: []metadata.Assignment{assignment}}}
	p.postTask(func() {
		p.Agent.Submit(request, func(_ *metadata.View, err error) {
			if err == nil {
				s.addCount(countReassignment)
			}
		})
	})
}

func (w *assignmentWorkload) findUnfinishedWork() error {
	for group := range w.simulation.view.Groups() {
		if group.AssignedNodes != nil && (group.IsReassigning() || group.PreferredLeader != group.AssignedNodes[0]) {
			return fmt.Errorf("group %d: expected the nodes %v, actual %v with leader %d", group.ID, group.AssignedNodes, group.Voters, group.PreferredLeader)
		}
	}
	return nil
}
