package cluster

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/peer/network"
	"github.com/churnlog/churnlog/internal/core/peer/transport"
	"github.com/churnlog/churnlog/internal/core/storage"
)

// A survey counts steps and not clock time, so that a pause of this process does not shorten it.
const (
	surveyInterval = 250 * time.Millisecond
	// minSurveySteps lets a peer that this node does not know redial it twice.
	minSurveySteps = int(2 * time.Second / surveyInterval)
	// surveyLogSteps separates two log lines that name the silent peers.
	surveyLogSteps = int(10 * time.Second / surveyInterval)
	// maxNamedPeerCount bounds the result of ListSilentPeers.
	maxNamedPeerCount = 8
)

// viewSurvey advances the view to the newest one of all members, join addresses and
// nodes that dial this one. It needs no controller. It has no timeout, because a silent
// peer may belong to a cluster that has outgrown the view.
type viewSurvey struct {
	agent *Agent
	step  *sched.Trigger
	run   *surveyRun // nil between two surveys
	// maxSilentCount is the number of peers without whose answer a survey completes.
	maxSilentCount int
	// remoteSilentPeers are those of another node's survey, and are valid until remoteDeadline.
	remoteSilentPeers []string
	remoteDeadline    time.Time
}

type surveyRun struct {
	onComplete, onAborted func()
	initialHeartbeat      heartbeat
	stepCount             int
	// laterVoters is valid once isLoaded. It is newer than the view if the data directory was restored in place.
	laterVoters storage.VoterAddresses
	isLoaded    bool
	// probedAt and isSettled are keyed by peer address. A settled node has no newer view.
	probedAt      map[string]time.Time
	isSettled     map[string]bool
	isNodeSettled map[identity.NodeID]bool
	// silentPeers is empty during the first minSurveySteps.
	silentPeers []string
}

func newViewSurvey(a *Agent, maxSilentCount int) *viewSurvey {
	s := &viewSurvey{agent: a, maxSilentCount: maxSilentCount}
	s.step = a.newTrigger(s.runStep)
	return s
}

// ListSilentPeers returns the first addresses, or names of members without one, whose answer this
// node's controller replica needs before its election.
func (a *Agent) ListSilentPeers() []string {
	if run := a.survey.run; run != nil {
		return run.silentPeers
	}
	return nil
}

// start abandons a running survey, whose replica no longer exists. The new one is aborted
// if the controller group gets a leader without it.
func (s *viewSurvey) start(onComplete, onAborted func()) {
	a := s.agent
	s.run = &surveyRun{
		onComplete: onComplete, onAborted: onAborted, initialHeartbeat: a.watcher.heartbeat, probedAt: map[string]time.Time{},
		isSettled: map[string]bool{a.config.Addresses.Peer: true}, isNodeSettled: map[identity.NodeID]bool{a.GetNodeID(): true},
	}
	run := s.run
	a.seeds.resolveNames()
	a.config.Store.LoadVoterAddresses(func(addresses storage.VoterAddresses) {
		run.laterVoters, run.isLoaded = addresses, true
		s.step.Schedule()
	})
}

func (s *viewSurvey) runStep() {
	a, run := s.agent, s.run
	if run == nil || !run.isLoaded {
		return
	}
	if a.watcher.heartbeat != run.initialHeartbeat {
		s.run = nil
		run.onAborted()
		return
	}
	if a.guard.IsAwaitingAddresses() {
		s.step.ScheduleAfter(surveyInterval)
		return
	}
	addresses, names := s.listUnsettledPeers()
	if run.stepCount >= minSurveySteps {
		silentPeers := slices.Compact(slices.Sorted(slices.Values(slices.Concat(addresses, names))))
		if run.silentPeers = silentPeers[:min(len(silentPeers), maxNamedPeerCount)]; len(silentPeers) <= s.maxSilentCount {
			s.run = nil
			run.onComplete()
			return
		}
	}
	if run.stepCount++; run.stepCount%surveyLogSteps == 0 && s.maxSilentCount == 0 {
		a.config.Logger.Warn(describeSilentPeers(run.silentPeers))
	}
	for _, address := range slices.Concat(addresses, a.seeds.listAddresses()) {
		s.probeAddress(run, address)
	}
	s.step.ScheduleAfter(surveyInterval)
}

// MayBecomeVoter reports whether a successor of view can add nodeID to the controller group.
func MayBecomeVoter(view *metadata.View, nodeID identity.NodeID) bool {
	node, _ := view.GetNode(nodeID)
	return node.State != metadata.NodeRemoving && !view.IsNodeExcluded(nodeID)
}

// listUnsettledPeers returns addresses, and the names of members and join addresses that have none yet.
func (s *viewSurvey) listUnsettledPeers() (addresses, names []string) {
	a, run, view := s.agent, s.run, s.agent.GetView()
	isAwaited := func(nodeID identity.NodeID) bool {
		return !run.isNodeSettled[nodeID] && (MayBecomeVoter(view, nodeID) || a.soft.links[nodeID])
	}
	vacated := listVacatedAddresses(a.config.Store.GetIdentity())
	for node := range view.Nodes() {
		if !isAwaited(node.ID) {
			vacated = append(vacated, node.Addresses.Peer)
		}
	}
	addresses, names = s.listSeedsExcept(vacated)
	for nodeID, address := range run.laterVoters {
		if nodeID > view.LastNodeID && address != "" && isAwaited(nodeID) {
			addresses = append(addresses, address)
		}
	}
	for _, nodeID := range slices.AppendSeq(view.ListNodeIDs(), maps.Keys(a.soft.presences)) {
		node, isMember := view.GetNode(nodeID)
		switch address := a.GetAddresses(nodeID).Peer; {
		case !isAwaited(nodeID):
		case address != "":
			addresses = append(addresses, address)
		case isMember:
			names = append(names, node.Name)
		}
	}
	slices.Sort(addresses)
	return slices.DeleteFunc(slices.Compact(addresses), func(address string) bool { return run.isSettled[address] }), names
}

// listSeedsExcept omits the silent join addresses that a member has left, because that explains their silence.
func (s *viewSurvey) listSeedsExcept(vacated []string) (addresses, unresolvedNames []string) {
	for _, entry := range s.agent.seeds.seeds {
		isVacated := slices.Contains(vacated, entry.name)
		if !isVacated && !entry.isResolved {
			unresolvedNames = append(unresolvedNames, entry.name)
		}
		for _, address := range entry.addresses {
			if _, hasAnswered := s.run.isSettled[address]; hasAnswered || !isVacated && !slices.Contains(vacated, address) {
				addresses = append(addresses, address)
			}
		}
	}
	return addresses, unresolvedNames
}

func (s *viewSurvey) probeAddress(run *surveyRun, address string) {
	a := s.agent
	if run.isSettled[address] || a.now().Sub(run.probedAt[address]) < reprobeInterval {
		return
	}
	run.probedAt[address] = a.now()
	probeMethod.CallAddress(a.config.Transport, address, a.describePresence(), probeTimeout, func(response probeResponse, err error) {
		if err != nil && !errors.Is(err, network.ErrNotConnected) {
			s.identifyProcess(run, address)
		}
		if hasLostView := response.NodeID != 0 && response.ViewVersion == 0; err != nil || hasLostView {
			return
		}
		isSettled := response.ViewVersion <= a.getViewVersion()
		if run.isSettled[address], run.isNodeSettled[response.NodeID] = isSettled, isSettled; !isSettled {
			a.watcher.considerSource(response, nil)
		}
	})
}

// identifyProcess settles a process that refuses probes, such as a copy that waits for its original.
func (s *viewSurvey) identifyProcess(run *surveyRun, address string) {
	a := s.agent
	a.config.Transport.IdentifyProcess(address, func(process transport.Process, err error) {
		hasNoNewerView := process.ViewVersion != 0 && process.ViewVersion <= a.getViewVersion()
		if err == nil && (process.ClusterID != a.enrollment.clusterID || hasNoNewerView) {
			run.isSettled[address] = true
		}
	})
}

// observeProbe lets the status of every node name the peers for which a candidate waits.
func (s *viewSurvey) observeProbe(response probeResponse) {
	if len(response.SilentPeers) > 0 {
		s.remoteSilentPeers, s.remoteDeadline = response.SilentPeers, s.agent.now().Add(contactTimeout)
	}
}

// describeWait returns the elements of Status.Blockers about a survey.
func (s *viewSurvey) describeWait() []string {
	if silentPeers := s.agent.ListSilentPeers(); len(silentPeers) > 0 {
		return []string{describeSilentPeers(silentPeers)}
	}
	if s.agent.now().Before(s.remoteDeadline) {
		return []string{describeSilentPeers(s.remoteSilentPeers)}
	}
	return nil
}

func describeSilentPeers(silentPeers []string) string {
	return fmt.Sprintf("silent peers that may have newer metadata than the rebooted controller group "+
		"(start them or, if no disk was restored, run `churnlog recover trust-disk`): %s", strings.Join(silentPeers, ", "))
}
