package simulation

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/peer/health"
	"github.com/churnlog/churnlog/internal/core/raft"
)

// checkHealth requires that one node with a faulty network blocks nothing. While the fault lasts,
// all other nodes blame that node alone, and a drain, the creation of a topic and repair finish.
const checkHealth = "health"

const (
	lastingFaultProbability = 0.2
	// lastingFaultNodeCount leaves targets for the replicas of both the faulty and the drained node.
	lastingFaultNodeCount = maxReplicaCount + 2
	// minTolerantVoterCount is the size from which a group keeps its quorum without the faulty node.
	minTolerantVoterCount = 3
	// delayStep is below the transport's silence timeout, so a gradual delay keeps the links up.
	delayStep = 500 * time.Millisecond
)

var lastingFaults = []struct {
	counter counter
	// inject returns the machines whose routes to the faulty one still work.
	inject func(*machine) (reachable []*machine)
}{
	{newCounter("fault.lasting_partial_partition"), injectLastingPartition},
	{newCounter("fault.lasting_delay"), injectLastingDelay},
}

// injectLastingPartition leaves m one or two peers, which often include the controller leader.
func injectLastingPartition(m *machine) []*machine {
	s := m.simulation
	others := m.listOthers()
	reachable := []*machine{s.chooseControllerOrAny(others), chooseOne(s.random, others...)}[:drawInt(s.random, 1, 2)]
	isOneWay := drawBool(s.random, 0.3)
	s.setLastingFault(func(other *machine) {
		if other != m && !slices.Contains(reachable, other) {
			s.fabric.Block(other.hostName, m.hostName)
			if !isOneWay {
				s.fabric.Block(m.hostName, other.hostName)
			}
		}
	})
	return reachable
}

// injectLastingDelay delays both directions of all routes of m, at once or gradually.
func injectLastingDelay(m *machine) []*machine {
	s := m.simulation
	finalDelay := chooseOne(s.random, time.Second, 2*time.Second, 2*time.Second, 4*time.Second)
	for delay := chooseOne(s.random, delayStep, finalDelay); delay <= finalDelay; delay += delayStep {
		s.setLastingFault(func(other *machine) {
			s.fabric.SetDelay(m.hostName, other.hostName, delay)
			s.fabric.SetDelay(other.hostName, m.hostName, delay)
		})
		s.runFor(auditInterval)
	}
	return nil
}

// setLastingFault calls impairRoutes for each machine, also for those added before repairFaults.
func (s *simulation) setLastingFault(impairRoutes func(*machine)) {
	s.impairRoutes = impairRoutes
	for _, m := range s.machines {
		impairRoutes(m)
	}
}

func (m *machine) listOthers() []*machine {
	return slices.DeleteFunc(slices.Clone(m.simulation.machines), func(other *machine) bool { return other == m })
}

func (s *simulation) chooseControllerOrAny(candidates []*machine) *machine {
	if p := s.chooseServer(identity.ControllerGroupID); p != nil && slices.Contains(candidates, p.machine) && drawBool(s.random, 0.4) {
		return p.machine
	}
	return chooseOne(s.random, candidates...)
}

// checkLastingFault starts and ends with a converged cluster.
func (s *simulation) checkLastingFault() {
	if !drawBool(s.random, lastingFaultProbability) {
		return
	}
	s.growCluster(lastingFaultNodeCount)
	faulty := s.chooseControllerOrAny(s.machines)
	faultyID := faulty.getNodeID()
	others := faulty.listOthers()
	drainedID, fault := chooseOne(s.random, others...).getNodeID(), chooseOne(s.random, lastingFaults...)
	s.logger.Info(counterNames[fault.counter], "host", faulty.hostName, "drained_node_id", drainedID)
	s.addCount(fault.counter)

	s.isConverging = false
	expected := expectedVerdict{faultyID: faultyID}
	for _, m := range fault.inject(faulty) {
		expected.reachableIDs = append(expected.reachableIDs, m.getNodeID())
	}
	// The drain precedes any verdict, so some of its moves lead to the faulty node.
	s.operator.request = &controller.Request{DrainNode: &controller.DrainNode{NodeID: drainedID}}
	s.waitUntil(checkHealth, s.operator.findPendingRequest)
	if s.operator.createTopic() {
		settings := &s.operator.request.CreateTopic.Settings
		settings.ReplicaCount = max(settings.ReplicaCount, minTolerantVoterCount)
	}
	s.waitUntil(checkHealth, s.operator.findPendingRequest)
	learners := learnerTracker{}
	s.waitUntil(checkHealth, func() error {
		expected.recordStates(listStates(others, faultyID))
		learners.recordProgress(s.listProcesses(), s.view, s.getTime())
		return s.findBlockedWork(&expected, drainedID, learners)
	})
	s.waitUntil(checkHealth, func() error {
		expected.recordStates(listStates(others, faultyID))
		return findWrongVerdict(others, faultyID, expected.isRequired(s.view.GroupsOnNode(faultyID)))
	})
	s.stopFaults()
	s.checkConvergence()
}

func (o *operator) findPendingRequest() error {
	if o.request != nil {
		return errors.New("the controller has not executed a request")
	}
	return nil
}

func (s *simulation) findBlockedWork(verdict *expectedVerdict, drainedID identity.NodeID, learners learnerTracker) error {
	faultyID := verdict.faultyID
	hasMovableReplica := func(nodeID identity.NodeID) bool {
		return slices.ContainsFunc(slices.Collect(s.view.GroupsOnNode(nodeID)), func(group metadata.Group) bool {
			return verdict.permitsMove(group, drainedID) && !s.isLearnerOverloaded(group, faultyID, learners)
		})
	}
	switch {
	case hasMovableReplica(drainedID):
		return fmt.Errorf("the drain of node %d has not finished", drainedID)
	case s.view.HasCreatingGroups():
		return errors.New("a new group has no leader")
	case s.scenario.deadNodeTimeout <= maxFaultDuration && verdict.isRequired(s.view.GroupsOnNode(faultyID)) && hasMovableReplica(faultyID):
		return fmt.Errorf("node %d has not been repaired", faultyID)
	default:
		return nil
	}
}

// isLearnerOverloaded reports whether the move of group waits for a reason other than the fault: the
// scenario's small flow control window lets a healthy learner sync less than its healthy leader appends.
func (s *simulation) isLearnerOverloaded(group metadata.Group, faultyID identity.NodeID, learners learnerTracker) bool {
	const minLagEntryCount = 100
	if !s.scenario.mayOverloadLearner() || group.Move.Add.NodeID == faultyID {
		return false
	}
	return slices.ContainsFunc(s.listProcesses(), func(p *process) bool {
		status, _ := p.Host.GetStatus(group.ID)
		return p.Agent.GetNodeID() != faultyID && slices.ContainsFunc(p.Host.ListFollowers(group.ID), func(f raft.FollowerStatus) bool {
			return !f.IsVoter && !f.IsCatchingUp && f.MatchIndex+minLagEntryCount < status.LastPosition.Index &&
				learners.isAdvancing(f.Member.ReplicaID, s.getTime())
		})
	})
}

// A learner advances if its match index has grown for minAdvanceDuration, with no gap over maxAdvanceGap.
const (
	minAdvanceDuration = 5 * time.Second
	maxAdvanceGap      = time.Second
)

// learnerTracker distinguishes slow learners from stalled ones.
type learnerTracker map[identity.ReplicaID]learnerProgress

type learnerProgress struct {
	matchIndex                 raft.Index
	advancingSince, advancedAt time.Duration
}

func (t learnerTracker) recordProgress(processes []*process, view *metadata.View, now time.Duration) {
	for _, p := range processes {
		for group := range view.GroupsOnNode(p.Agent.GetNodeID()) {
			for _, f := range p.Host.ListFollowers(group.ID) {
				if progress := t[f.Member.ReplicaID]; !f.IsVoter && f.MatchIndex > progress.matchIndex {
					if now-progress.advancedAt > maxAdvanceGap {
						progress.advancingSince = now
					}
					progress.matchIndex, progress.advancedAt = f.MatchIndex, now
					t[f.Member.ReplicaID] = progress
				}
			}
		}
	}
}

func (t learnerTracker) isAdvancing(replicaID identity.ReplicaID, now time.Duration) bool {
	progress := t[replicaID]
	return now-progress.advancedAt <= maxAdvanceGap && progress.advancedAt-progress.advancingSince >= minAdvanceDuration
}

// expectedVerdict determines whether the cluster has evidence against the faulty node.
type expectedVerdict struct {
	faultyID identity.NodeID
	// reachableIDs are the peers whose routes to faultyID work.
	reachableIDs []identity.NodeID
	wasBlamed    bool
}

// recordStates takes the State of faultyID according to each other node.
func (e *expectedVerdict) recordStates(states []health.State) {
	e.wasBlamed = e.wasBlamed || !slices.ContainsFunc(states, func(state health.State) bool { return !state.HasFailedNetwork() })
}

// permitsMove reports whether the routes that work connect a quorum of group with a possible target.
// No delayed route counts: a copy in the scenario's small chunks needs too many round trips for convergenceTimeout.
func (e *expectedVerdict) permitsMove(group metadata.Group, drainedID identity.NodeID) bool {
	otherVoters := slices.DeleteFunc(slices.Clone(group.Voters), func(voter identity.Member) bool { return voter.NodeID == e.faultyID })
	switch {
	case 2*len(otherVoters) > len(group.Voters):
		return true
	case len(otherVoters) == 0:
		return slices.ContainsFunc(e.reachableIDs, func(nodeID identity.NodeID) bool { return nodeID != drainedID })
	default:
		return slices.Contains(e.reachableIDs, otherVoters[0].NodeID)
	}
}

// isRequired reports whether a faulty link is in use: to a voter of groups, which are those on
// faultyID, or to the witnesses that an earlier verdict has assigned.
func (e *expectedVerdict) isRequired(groups iter.Seq[metadata.Group]) bool {
	for group := range groups {
		for _, voter := range group.Voters {
			if voter.NodeID != e.faultyID && !slices.Contains(e.reachableIDs, voter.NodeID) {
				return true
			}
		}
	}
	return e.wasBlamed
}

func listStates(observers []*machine, nodeID identity.NodeID) []health.State {
	states := make([]health.State, len(observers))
	for index, m := range observers {
		if m.isRunning() {
			states[index] = m.process.Health.GetState(nodeID)
		}
	}
	return states
}

func findWrongVerdict(observers []*machine, faultyID identity.NodeID, isVerdictRequired bool) error {
	for _, m := range observers {
		for node := range m.simulation.view.Nodes() {
			isObserved := node.ID != faultyID || isVerdictRequired
			if state := m.process.Health.GetState(node.ID); isObserved && state.IsInService() == (node.ID == faultyID) {
				return fmt.Errorf("%s regards node %d as %v, and the faulty node is %d", m.hostName, node.ID, state, faultyID)
			}
		}
	}
	return nil
}
