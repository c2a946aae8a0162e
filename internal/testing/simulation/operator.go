package simulation

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

const (
	operatorInterval = 100 * time.Millisecond
	// upkeepInterval is long enough for dead-node repair to precede some removals.
	upkeepInterval = 2 * time.Second
	// maxWaitingAttempts ends a creation that waits for capacity or for a deletion, and a
	// request for maintenance that waits for a quorum.
	maxWaitingAttempts = 10
)

// operator causes the churn, and replaces the machines that churn and faults use up. It
// has one request at a time, which it repeats until the outcome is known.
type operator struct {
	*simulation
	topicLimits map[identity.Token]topicLimits
	// trims has every trim that was proposed, by the hash of its command.
	trims map[uint64]*trim
	// openAlterations has, by topic ID, the changes of settings that were sent since the last acknowledgement of one.
	openAlterations map[identity.Token][]*controller.AlterTopic

	request      *controller.Request
	abandonment  *abandonment
	attemptCount int
	server       *process // of the attempt in flight
}

// topicLimits bounds the settings of a topic. Only its first replica count may be lower.
type topicLimits struct {
	minReplicaCount int
	allowsRetention bool
}

func (s *simulation) startOperator() {
	o := &operator{simulation: s, topicLimits: map[identity.Token]topicLimits{}, trims: map[uint64]*trim{}}
	o.openAlterations = map[identity.Token][]*controller.AlterTopic{}
	s.operator = o
	s.repeatAction(operatorInterval, o.runStep)
	s.repeatAction(s.scenario.churnInterval, o.causeChurn)
}

// getMinReplicaCount returns the lowest number of voters to which group may shrink.
func (o *operator) getMinReplicaCount(group metadata.Group) int {
	if limits, exists := o.topicLimits[group.TopicID]; exists {
		return limits.minReplicaCount
	}
	// An internal group does not wait for an empty node that is down.
	hostCount := 0
	for node := range o.view.Nodes() {
		if node.State == metadata.NodeActive && o.view.CountReplicas(node.ID) > 0 {
			hostCount++
		}
	}
	return min(o.scenario.minActiveCount, hostCount)
}

func (o *operator) runStep() {
	if o.isConverging || o.random.Int64N(int64(upkeepInterval/operatorInterval)) == 0 {
		o.addMissingMachine()
		if o.request == nil {
			o.request = o.planUpkeep()
		}
	}
	if o.request == nil && !o.isConverging && len(o.listTopics()) == 0 {
		o.createTopic()
	}
	if o.request != nil && !o.server.isAlive() {
		o.sendRequest()
	}
}

func (o *operator) sendRequest() {
	p, request := chooseOne(o.random, o.listProcesses()...), o.request
	if o.server = p; p == nil {
		return
	}
	o.attemptCount++
	submitted := *request
	submitted.IsAbandoned = o.scheduleAbandonment()
	if changesTopicSettings(request) {
		o.openAlterations[request.AlterTopic.ID] = append(o.openAlterations[request.AlterTopic.ID], request.AlterTopic)
	}
	p.postTask(func() {
		p.Agent.Submit(submitted, func(_ *metadata.View, err error) {
			if submitted.IsAbandoned() {
				return
			}
			if err == nil && changesTopicSettings(request) {
				delete(o.openAlterations, request.AlterTopic.ID)
			}
			if o.server = nil; o.request != request {
				return // checkLastingFault has replaced the request
			}
			if !errcode.IsRetryable(err) || (createsGroups(*request) || request.StartMaintenance != nil) && o.attemptCount >= maxWaitingAttempts {
				o.request, o.attemptCount = nil, 0
			}
		})
	})
}

// addMissingMachine adds a machine with a new name if too few are active or free to join.
func (o *operator) addMissingMachine() {
	usableCount := 0
	for _, m := range o.machines {
		node, hasJoined := o.view.GetNode(m.getNodeID())
		if hasJoined && node.State == metadata.NodeActive && !o.isSuperseded(m) || !hasJoined && !o.isNameShared(m) {
			usableCount++
		}
	}
	if usableCount < o.scenario.nodeCount && (o.isConverging || o.canAddMachine()) {
		o.addMachine("")
	}
}

// planUpkeep returns the removal of a node that has no machine or is being replaced, or the
// end of a drain once the faults have stopped, or nil.
func (o *operator) planUpkeep() *controller.Request {
	for node := range o.view.Nodes() {
		switch m := o.findMachine(node.ID); {
		case node.State == metadata.NodeRemoving:
		case (m == nil || o.isSuperseded(m)) && o.canDeactivate(node):
			return &controller.Request{RemoveNode: &controller.RemoveNode{NodeID: node.ID}}
		case node.State == metadata.NodeDraining && o.isConverging:
			return &controller.Request{UndrainNode: &controller.UndrainNode{NodeID: node.ID}}
		}
	}
	return nil
}

func (o *operator) canDeactivate(node metadata.Node) bool {
	return node.State != metadata.NodeActive || o.view.CountActiveNodes() > o.scenario.minActiveCount
}

// isSuperseded reports whether another machine waits to join under the name of m.
func (o *operator) isSuperseded(m *machine) bool {
	return slices.ContainsFunc(o.machines, func(other *machine) bool { return other.name == m.name && other.getNodeID() == 0 })
}

func (o *operator) isNameShared(m *machine) bool {
	return slices.ContainsFunc(o.machines, func(other *machine) bool { return other != m && other.name == m.name })
}

// handleRetirement follows the exit of a retired node. Its machine is rebuilt under its name, or never returns.
func (o *operator) handleRetirement(m *machine) {
	if m.getNodeID() != 0 {
		reportViolation(checkMembership, "%s exits as retired although it is a member", m.hostName)
	}
	if o.isNameShared(m) || drawBool(o.random, 0.3) {
		o.discardMachine(m)
		return
	}
	o.addCount(countRebuild)
	m.wipeDisk()
	m.scheduleRestart()
	if o.isInjectingFaults && drawBool(o.random, 0.3) {
		injectUnjoinedDisk(m, func() { o.addCount(countRebuildFromImage) })
	}
}

// findUnfinishedWork returns an error unless machines and nodes correspond, and all are active.
func (o *operator) findUnfinishedWork() error {
	for node := range o.view.Nodes() {
		if m := o.findMachine(node.ID); node.State != metadata.NodeActive || node.IsInMaintenance() || m == nil || !m.isRunning() {
			return fmt.Errorf("node %d is %v, is in maintenance or has no process", node.ID, node.State)
		}
	}
	if o.request != nil || o.view.CountNodes() != len(o.machines) {
		return errors.New("a request or a join has not finished")
	}
	return nil
}
