package raft

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
)

var (
	seedCount = flag.Uint64("seed-count", 80, "number of seeds that TestSimulation runs")
	firstSeed = flag.Uint64("first-seed", 1, "first seed that TestSimulation runs")
)

const (
	simulationNodeCount = 7
	simulationStepCount = 600
	maxVoterCount       = 6
)

func TestSimulation(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) { newSimulation(t, seed).run() })
	}
}

func TestSimulationIsDeterministicAndCoversEveryEvent(t *testing.T) {
	recordEvents := func() string {
		var events []byte
		for seed := range uint64(10) {
			s := newSimulation(t, seed)
			s.recordEvent = func(n *node, format string, arguments ...any) {
				events = fmt.Appendln(events, s.Now(), n.id, fmt.Sprintf(format, arguments...))
			}
			s.run()
		}
		return string(events)
	}
	events := recordEvents()
	require.True(t, events == recordEvents(), "two runs of the same seeds differ")
	for _, event := range []string{"stepped down", "recovered", "installed", "served the read", "dropped stale", "completed", "aborted"} {
		require.Contains(t, events, event)
	}
}

// simulation drives a cluster with random requests and faults, and plays the controller.
type simulation struct {
	*cluster
	t *testing.T

	// voters is the membership as of the last closed move.
	voters        []identity.Member
	isMoveOpen    bool
	minVoterCount int
	backups       map[identity.ReplicaID][]State
	proposalCount int

	// faultRate is the probability of each fault per message and per delay.
	faultRate float64
	// silentLinks lose all messages in one direction, unnoticed by either side.
	silentLinks map[[2]identity.NodeID]bool
}

func newSimulation(t *testing.T, seed uint64) *simulation {
	s := &simulation{
		cluster:     newCluster(t, seed, simulationNodeCount),
		t:           t,
		backups:     map[identity.ReplicaID][]State{},
		silentLinks: map[[2]identity.NodeID]bool{},
	}
	s.minVoterCount = chooseOne(s, 1, 3, 3, 5)
	s.faultRate = chooseOne(s, 0.001, 0.02, 0.15)
	s.limits.MaxMessageBytes = chooseOne[int64](s, 1, 300, 1<<20)
	s.limits.MaxInflightBytes = 4 * s.limits.MaxMessageBytes
	s.limits.MaxLagBytes = 2 * s.limits.MaxMessageBytes
	s.route, s.getLatency = s.routeMessage, s.drawDelay
	s.getLoopDelay = func() time.Duration { return s.drawDuration(2 * time.Millisecond) }
	return s
}

func chooseOne[Element any](s *simulation, elements ...Element) Element {
	return elements[s.random.IntN(len(elements))]
}

func (s *simulation) drawFault() bool { return s.random.Float64() < s.faultRate }

func (s *simulation) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit)))
}

func (s *simulation) drawDelay() time.Duration {
	if s.drawFault() {
		return s.drawDuration(chooseOne(s, 30*time.Millisecond, 300*time.Millisecond, 5*time.Second))
	}
	return s.drawDuration(3 * time.Millisecond)
}

func (s *simulation) routeMessage(message *Message) {
	if s.silentLinks[[2]identity.NodeID{message.From.NodeID, message.To.NodeID}] || s.drawFault() {
		return
	}
	s.deliverAfter(s.drawDelay(), message)
	if s.drawFault() {
		s.deliverAfter(s.drawDuration(5*time.Second), message)
	}
}

func (s *simulation) run() {
	s.createGroup(s.minVoterCount + s.random.IntN(2))
	s.voters = s.nodes[0].group.GetConfiguration().Voters

	// Each seed has its own mix, so that some runs lack a fault and others are full of it.
	actions := slices.Repeat([]func(){s.proposeCommands, s.startReads, s.reconcileMove, s.healLinks, s.healLinks, s.healLinks}, 3)
	for _, action := range []func(){
		s.crashNode, s.rebootNode, s.rollBackNode, s.backUpDisks, s.isolateNode, s.cutLink, s.silenceLink, s.resetLink,
		s.suspectLeader, s.transferLeadership, s.compactLogs, s.installCheckpoint, s.openMove, s.abortMove, s.switchCopy,
	} {
		actions = append(actions, slices.Repeat([]func(){action}, chooseOne(s, 0, 1, 1, 3))...)
	}
	for range simulationStepCount {
		chooseOne(s, actions...)()
		s.RunFor(s.drawDuration(chooseOne(s, time.Millisecond, 10*time.Millisecond, 200*time.Millisecond)))
	}
	s.stopFaults()
	s.checkLiveness()
}

func (s *simulation) stopFaults() {
	s.faultRate = 0
	clear(s.cutLinks)
	clear(s.silentLinks)
	for _, n := range s.nodes {
		if n.bootID == 0 {
			n.start()
		}
		n.scheduleLinkRefresh()
	}
}

// checkLiveness checks that the group converges and goes idle with no client request
// to wake it, and that it then serves requests.
func (s *simulation) checkLiveness() {
	for deadline := s.Now().Add(convergenceTimeout); s.isMoveOpen; s.RunFor(100 * time.Millisecond) {
		require.True(s.t, s.Now().Before(deadline), "move %+v does not end:\n%v", s.move, s.cluster)
		s.reconcileMove()
	}
	leader := s.awaitConvergence()
	require.True(s.t, leader.propose([]byte("last")) && leader.startRead())
	require.Same(s.t, leader, s.awaitConvergence())
	require.Empty(s.t, leader.reads)

	sentCount := s.sentCount
	s.RunFor(5 * time.Second)
	require.Equal(s.t, sentCount, s.sentCount, "an idle group sent messages")
}

func (s *simulation) awaitConvergence() *node {
	s.waitUntilIdle()
	leader := s.findLeader()
	require.NotNil(s.t, leader, "the group is idle without a leader:\n%v", s.cluster)
	require.Equal(s.t, len(s.voters), leader.group.CountHealthyVoters(), "healthy voters:\n%v", s.cluster)
	for _, n := range s.listRunningReplicas() {
		isCurrent := n.group.GetLeader() == leader.member && n.appliedIndex == leader.group.GetLastIndex() && !n.group.IsRecovering()
		require.True(s.t, isCurrent, "the group is idle while %s is outdated:\n%v", formatMember(n.member), s.cluster)
	}
	return leader
}

func (s *simulation) proposeCommands() {
	for _, n := range s.listRunningReplicas() {
		for range chooseOne(s, 1, 1, 8) {
			s.proposalCount++
			n.propose(fmt.Append(nil, s.proposalCount))
		}
	}
}

func (s *simulation) startReads() {
	for _, n := range s.listRunningReplicas() {
		n.startRead()
	}
}

func (s *simulation) transferLeadership() {
	for _, n := range s.listRunningReplicas() {
		n.transferLeadership(chooseOne(s, s.nodes...))
	}
}

func (s *simulation) compactLogs() {
	for _, n := range s.listRunningReplicas() {
		lastIndex := n.group.GetLastIndex()
		n.group.Compact(lastIndex - min(lastIndex, chooseOne[Index](s, 0, 2, 20)))
	}
}

// installCheckpoint ends a transfer that an earlier leader may have requested.
func (s *simulation) installCheckpoint() {
	if source, target := chooseOne(s, s.nodes...), chooseOne(s, s.nodes...); source.group != nil && target.group != nil {
		checkpoint := source.group.CaptureState().Checkpoint
		target.schedule(s.drawDelay(), func() { target.install(checkpoint) })
	}
}

// chooseVictim returns a random node, and the leader more often than any other.
func (s *simulation) chooseVictim() *node {
	if leader := s.findLeader(); leader != nil && s.random.IntN(4) == 0 {
		return leader
	}
	return chooseOne(s, s.nodes...)
}

// stopNode crashes n after some of its unacknowledged writes reached the disk.
func (s *simulation) stopNode(n *node) {
	for range s.random.IntN(len(n.unsyncedWrites) + 1) {
		n.storeFirstWrite()
	}
	n.stop()
	s.Schedule(s.drawDuration(chooseOne(s, time.Millisecond, 2*time.Second)), func() {
		if n.bootID == 0 {
			n.start()
		}
	})
}

func (s *simulation) crashNode() { s.stopNode(s.chooseVictim()) }

// rebootNode loses the proof that the disk is current, but no state.
func (s *simulation) rebootNode() {
	n := s.chooseVictim()
	s.stopNode(n)
	n.loseProof(chooseOne(s, false, true))
}

func (s *simulation) backUpDisks() {
	for _, n := range s.listRunningReplicas() {
		s.backups[n.member.ReplicaID] = append(s.backups[n.member.ReplicaID], n.disk)
	}
}

func (s *simulation) canLoseState(n *node) bool {
	lostCount := 1
	for _, other := range s.nodes {
		if other != n && s.checker.hasLostState[other.member.ReplicaID] {
			lostCount++
		}
	}
	// Later moves may shrink the group to minVoterCount.
	return !n.member.IsZero() && 2*lostCount < s.minVoterCount && s.checker.canLoseState(n.member)
}

func (s *simulation) switchCopy() {
	if n := s.chooseVictim(); s.canLoseState(n) {
		s.stopNode(n)
		n.switchCopy()
	}
}

func (s *simulation) rollBackNode() {
	n := s.chooseVictim()
	if !s.canLoseState(n) {
		return
	}
	backups := append([]State{{}}, s.backups[n.member.ReplicaID]...)
	s.stopNode(n)
	n.restoreDisk(chooseOne(s, backups[len(backups)-1], chooseOne(s, backups...)))
}

func (s *simulation) isolateNode() {
	n := s.chooseVictim()
	for _, peer := range s.nodes {
		s.setLinkCut(n, peer, true)
	}
}

func (s *simulation) cutLink() { s.setLinkCut(s.chooseVictim(), chooseOne(s, s.nodes...), true) }

func (s *simulation) silenceLink() {
	s.silentLinks[[2]identity.NodeID{s.chooseVictim().id, s.chooseVictim().id}] = true
}

func (s *simulation) healLinks() {
	n := chooseOne(s, s.nodes...)
	for _, peer := range s.nodes {
		if s.isLinkCut(n.id, peer.id) {
			s.setLinkCut(n, peer, false)
		}
		delete(s.silentLinks, [2]identity.NodeID{n.id, peer.id})
	}
}

func (s *simulation) resetLink() {
	if n := s.chooseVictim(); n.bootID != 0 {
		n.resetLink(s.chooseVictim())
	}
}

// suspectLeader starts elections while the leader is unaware of any fault.
func (s *simulation) suspectLeader() {
	for _, n := range s.listRunningReplicas() {
		if leader := n.group.GetLeader(); !leader.IsZero() && s.random.IntN(2) == 0 {
			s.silentLinks[[2]identity.NodeID{n.id, leader.NodeID}] = true
		}
		n.group.SuspectLeader(s.Now())
		n.scheduleOutput()
	}
}

func (s *simulation) openMove() {
	if s.isMoveOpen {
		return
	}
	move := Move{Version: s.move.Version + 1}
	change := chooseOne(s, -1, 0, 0, 1)
	if count := len(s.voters) + change; count < s.minVoterCount || count > maxVoterCount {
		change = 0
	}
	if change <= 0 {
		move.Remove = chooseOne(s, s.voters...)
	}
	if change >= 0 {
		n := chooseOne(s, slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return !n.member.IsZero() })...)
		move.Add = s.issueMember(n)
		n.createReplica(move.Add)
	}
	s.move, s.isMoveOpen = move, true
	s.distributeMove()
}

func (s *simulation) abortMove() {
	if s.isMoveOpen && s.random.IntN(3) == 0 {
		s.move.IsAborting = true
		s.distributeMove()
	}
}

func (s *simulation) distributeMove() {
	for _, n := range s.listRunningReplicas() {
		n.schedule(s.drawDelay(), n.updateMove)
	}
}

// reconcileMove transfers leadership away from a replica that is being removed, and
// closes the move once a leader reports its outcome.
func (s *simulation) reconcileMove() {
	leader := s.findLeader()
	if leader == nil || !s.isMoveOpen {
		return
	}
	configuration := leader.group.GetCommittedConfiguration()
	if !slices.Contains(configuration.Voters, leader.member) {
		leader.transferLeadership(s.getNode(chooseOne(s, configuration.Voters...).NodeID))
	}
	if configuration.MoveVersion != s.move.Version || configuration.MoveOutcome == MoveOpen {
		return
	}
	if configuration.MoveOutcome == MoveCompleted {
		s.voters = slices.DeleteFunc(append(slices.Clone(s.voters), s.move.Add), func(voter identity.Member) bool {
			return voter.IsZero() || voter == s.move.Remove
		})
	} else {
		require.True(s.t, s.move.IsAborting, "move %+v was aborted without a request", s.move)
	}
	require.Equal(s.t, s.voters, configuration.ListMembers())
	s.isMoveOpen = false
	for _, n := range s.nodes {
		if !slices.Contains(s.voters, n.member) {
			n.deleteReplica()
		}
	}
}
