package simulation

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/peer/health"
)

// checkConvergence is the promise that faults cost only time. Once they stop, the cluster
// becomes balanced and idle with no help except the removal of destroyed nodes, and
// trustWithoutDestroyedNodes if that removal lacks a controller.
const checkConvergence = "convergence"

const (
	// convergenceTimeout bounds each stage. It is also the time in which a re-added node must catch up.
	convergenceTimeout = time.Minute
	// minIdleTime exceeds every retry interval of Raft, and the interval of leader transfers.
	minIdleTime = 3 * time.Second
)

func (s *simulation) checkConvergence() {
	probe := &statusProbe{simulation: s}
	nextTrustAt := s.getTime() + trustDelay
	findUnfinishedWork := func() error {
		if s.getTime() >= nextTrustAt {
			nextTrustAt = s.getTime() + trustDelay
			s.trustWithoutDestroyedNodes()
		}
		return cmp.Or(s.operator.findUnfinishedWork(), s.findUnfinishedWorkload(), probe.findBlocker())
	}
	s.waitUntil(checkConvergence, findUnfinishedWork)
	s.waitUntil(checkTime, s.findStalledExpiry)
	s.waitUntil(checkConvergence, s.findActivity)
	s.waitUntil(checkConvergence, func() error { return s.findInProcesses((*process).findDamage) })
	s.waitUntil(checkMetadata, func() error { return s.findInProcesses((*process).findRetiredState) })
	// A request that was delayed in the network may have started more work since.
	s.waitUntil(checkConvergence, func() error { return cmp.Or(findUnfinishedWork(), s.findInProcesses((*process).findLag)) })

	for _, p := range s.listProcesses() {
		p.checkHostMetadata()
		for _, status := range p.Host.ListStatuses() {
			s.replicas[status.ReplicaID].checkMachineState(status.AppliedIndex, status.Machine.TakeSnapshot().State())
		}
	}
	for _, w := range s.workloads {
		w.checkFinalState()
	}
}

// waitUntil advances the simulation until findProblem returns nil, for at most convergenceTimeout.
func (s *simulation) waitUntil(check string, findProblem func() error) {
	for deadline := s.getTime() + convergenceTimeout; ; s.runFor(auditInterval) {
		err := findProblem()
		if err == nil {
			return
		}
		if s.getTime() >= deadline {
			reportViolation(check, "after %v without faults: %v", convergenceTimeout, err)
		}
	}
}

func (s *simulation) findActivity() error {
	if s.getTime()-s.lastActivityAt < minIdleTime {
		return errors.New("replicas still send messages or write")
	}
	return nil
}

func (s *simulation) findInProcesses(findProblem func(*process) error) error {
	for _, p := range s.listProcesses() {
		if err := findProblem(p); err != nil {
			return fmt.Errorf("%w on %s", err, p.machine.hostName)
		}
	}
	return nil
}

// findLag returns an error unless the process has the committed view, and every entry of each of its replicas.
func (p *process) findLag() error {
	s := p.machine.simulation
	if version := p.Agent.GetStats().ViewVersion; version != s.view.Version {
		return fmt.Errorf("expected view %d, actual %d", s.view.Version, version)
	}
	for group := range s.view.GroupsOnNode(p.Agent.GetNodeID()) {
		status, exists := p.Host.GetStatus(group.ID)
		if !exists || status.IsRecovering || status.AppliedIndex != s.histories[group.ID].getLastIndex() {
			return fmt.Errorf("the replica of group %d is missing, recovering or behind", group.ID)
		}
	}
	return nil
}

// statusProbe polls the cluster status as an operator would.
type statusProbe struct {
	simulation *simulation
	server     *process // of the request in flight
	status     controller.Status
}

// findBlocker returns an error unless the latest status is balanced and describes the committed view.
func (probe *statusProbe) findBlocker() error {
	s := probe.simulation
	if p := chooseOne(s.random, s.listProcesses()...); p != nil && !probe.server.isAlive() {
		probe.server = p
		p.postTask(func() {
			p.Agent.GetClusterStatus(func(status controller.Status, _ error) { probe.server, probe.status = nil, status })
		})
	}
	if !probe.status.IsBalanced || probe.status.ViewVersion != s.view.Version {
		return fmt.Errorf("the cluster is not balanced: %q", probe.status.Blockers)
	}
	// A node that recovers later would receive replicas and leaders.
	for _, p := range s.listProcesses() {
		if state := p.Health.GetLocalState(); state != health.Healthy {
			probe.status.IsBalanced = false
			return fmt.Errorf("%s is %v", p.machine.hostName, state)
		}
	}
	return nil
}
