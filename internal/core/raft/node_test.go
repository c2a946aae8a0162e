package raft

import (
	"cmp"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
)

// digestInterval is how often a node checks that its leader's node still leads.
const digestInterval = 200 * time.Millisecond

// node is a simulated host with at most one replica.
type node struct {
	cluster *cluster
	id      identity.NodeID
	bootID  identity.BootID // 0 while stopped
	// peerBootIDs is the node's belief about its links, which lags behind the truth.
	peerBootIDs map[identity.NodeID]identity.BootID

	// isPassive suspends timers and failure detection. Messages and writes continue.
	isPassive     bool
	isDiskStalled bool
	// isCatchUpManual leaves the transfer that the leader requests to the test.
	isCatchUpManual bool

	member identity.Member // zero without a replica
	dataDirectory
	// otherCopy is a copy of the data directory, or its original, that has no process. It may be nil.
	otherCopy *dataDirectory
	process
}

type dataDirectory struct {
	disk State
	// lineageID is zero if the next start has no proof.
	lineageID identity.LineageID
}

// process is the state that a crash or the deletion of the replica discards.
type process struct {
	group            *Group
	unsyncedWrites   []Write
	appliedIndex     Index
	reads            []pendingRead
	isOutputDue      bool
	isTransferActive bool
	timerDeadline    time.Time
	// recoveryFloor is the group's commit index when the process started.
	recoveryFloor Index
	// As of the last output.
	ledTerm       Term
	wasRecovering bool
}

type pendingRead struct {
	round uint64
	term  Term
	// minIndex is the group's commit index when the read began.
	minIndex Index
}

// GetBootID implements Peers.
func (n *node) GetBootID(nodeID identity.NodeID) identity.BootID { return n.peerBootIDs[nodeID] }

// GetLineageID implements Peers.
func (n *node) GetLineageID(nodeID identity.NodeID) identity.LineageID {
	return n.cluster.lineageIDs[n.peerBootIDs[nodeID]]
}

func (n *node) start() {
	n.bootID, n.peerBootIDs = identity.NewBootID(n.cluster.random), map[identity.NodeID]identity.BootID{}
	n.lineageID = cmp.Or(n.lineageID, identity.LineageID(n.bootID))
	n.cluster.lineageIDs[n.bootID] = n.lineageID
	if !n.member.IsZero() {
		n.openReplica()
	}
	n.notifyPeers()
}

// stop crashes the process. The writes that are not yet durable are lost.
func (n *node) stop() {
	n.bootID, n.process = 0, process{}
	n.notifyPeers()
}

// loseProof makes the next start of a stopped node begin a lineage.
func (n *node) loseProof(isAfterShutdown bool) {
	n.disk.StartRecovery(isAfterShutdown)
	n.lineageID = 0
}

// switchCopy makes a stopped node use its other data directory, which keeps its proof. The
// first call creates that directory as a copy, which has no proof.
func (n *node) switchCopy() {
	if n.otherCopy == nil {
		n.otherCopy = new(n.dataDirectory)
		n.loseProof(false)
	} else {
		n.dataDirectory, *n.otherCopy = *n.otherCopy, n.dataDirectory
	}
	n.cluster.checker.hasLostState[n.member.ReplicaID] = true
}

// restoreDisk replaces the disk of a stopped node with an earlier state.
func (n *node) restoreDisk(backup State) {
	n.disk = backup
	n.loseProof(false)
	n.cluster.checker.hasLostState[n.member.ReplicaID] = true
}

func (n *node) createReplica(member identity.Member) {
	n.member, n.disk = member, State{HardState: HardState{IsRecovering: true}}
	if n.bootID != 0 {
		n.openReplica()
	}
}

func (n *node) deleteReplica() {
	n.member, n.disk, n.otherCopy, n.process = identity.Member{}, State{}, nil, process{}
}

func (n *node) openReplica() {
	c := n.cluster
	config := Config{GroupID: testGroupID, Self: n.member, BootID: n.bootID, LineageID: n.lineageID, Peers: n, Random: c.random, Limits: c.limits}
	config.GetRoundTripTime = func(identity.NodeID) time.Duration { return 0 }
	config.IsNodeDown = func(identity.NodeID) bool { return false }
	config.IsConfigurationConfirmed = func([]identity.BootID) bool { return true }
	n.process = process{
		group:         NewGroup(config, n.disk, c.Now()),
		appliedIndex:  n.disk.Checkpoint.Position.Index,
		recoveryFloor: c.checker.getCommitIndex(),
		wasRecovering: n.disk.HardState.IsRecovering,
	}
	n.updateMove()
	n.checkDigest()
}

// schedule runs action after delay, unless the process or the replica has ended.
func (n *node) schedule(delay time.Duration, action func()) {
	group := n.group
	n.cluster.Schedule(delay, func() {
		if n.group == group {
			action()
		}
	})
}

func (n *node) isBusy() bool {
	if n.group == nil {
		return false
	}
	return n.isOutputDue || n.isTransferActive || len(n.unsyncedWrites) > 0 && !n.isDiskStalled ||
		!n.isPassive && (!n.group.GetDeadline().IsZero() || n.hasDigestMismatch() || slices.ContainsFunc(n.cluster.nodes, n.hasLinkChanged))
}

func (n *node) notifyPeers() {
	for _, peer := range n.cluster.nodes {
		peer.scheduleLinkRefresh()
	}
}

func (n *node) getActualBootID(peer *node) identity.BootID {
	if peer == n || n.cluster.isLinkCut(n.id, peer.id) {
		return 0
	}
	return peer.bootID
}

func (n *node) hasLinkChanged(peer *node) bool {
	return n.peerBootIDs[peer.id] != n.getActualBootID(peer)
}

func (n *node) scheduleLinkRefresh() {
	n.cluster.Schedule(n.cluster.getLatency(), func() {
		for _, peer := range n.cluster.nodes {
			if n.bootID != 0 && !n.isPassive && n.hasLinkChanged(peer) {
				n.resetLink(peer)
			}
		}
	})
}

// resetLink closes the link to peer, and opens a new one if peer is reachable.
func (n *node) resetLink(peer *node) {
	setBootID := func(bootID identity.BootID, handleChange func(*Group, identity.NodeID, time.Time)) {
		hasChanged := n.peerBootIDs[peer.id] != bootID
		n.peerBootIDs[peer.id] = bootID
		if hasChanged && n.group != nil {
			handleChange(n.group, peer.id, n.cluster.Now())
			n.scheduleOutput()
		}
	}
	setBootID(0, (*Group).HandlePeerDown)
	setBootID(n.getActualBootID(peer), (*Group).HandlePeerUp)
}

// hasDigestMismatch reports whether the leader's node is reachable but does not lead this node.
func (n *node) hasDigestMismatch() bool {
	member := n.group.GetLeader()
	if member.IsZero() || member == n.member {
		return false
	}
	leader := n.cluster.getNode(member.NodeID)
	isLed := leader.ledTerm == n.group.GetTerm() && slices.ContainsFunc(leader.group.GetConfiguration().ListMembers(),
		func(member identity.Member) bool { return member.NodeID == n.id })
	return n.getActualBootID(leader) != 0 && !isLed
}

func (n *node) checkDigest() {
	if !n.isPassive && n.hasDigestMismatch() {
		n.group.SuspectLeader(n.cluster.Now())
		n.scheduleOutput()
	}
	n.schedule(digestInterval, n.checkDigest)
}

func (n *node) updateMove() {
	n.group.SetMove(n.cluster.move, n.cluster.Now())
	n.scheduleOutput()
}

func (n *node) receive(message *Message) {
	if n.group == nil {
		return
	}
	if isStale := n.group.Step(message, n.cluster.Now()); isStale {
		n.cluster.recordEvent(n, "dropped stale %s %s->%s",
			messageKindNames[message.Kind], formatMember(message.From), formatMember(message.To))
	}
	n.scheduleOutput()
}

func (n *node) propose(command []byte) bool {
	_, isAppended := n.group.Propose(command)
	n.scheduleOutput()
	return isAppended
}

func (n *node) startRead() bool {
	round, isStarted := n.group.StartRead(n.cluster.Now())
	if isStarted {
		n.reads = append(n.reads, pendingRead{round: round, term: n.group.GetTerm(), minIndex: n.cluster.checker.getCommitIndex()})
		n.scheduleOutput()
	}
	return isStarted
}

func (n *node) transferLeadership(target *node) bool {
	n.scheduleOutput()
	return n.group.TransferLeadership(target.member.ReplicaID, 0, n.cluster.Now())
}

func (n *node) install(checkpoint Checkpoint) bool {
	canInstall := n.group.CanInstall(checkpoint)
	n.group.Install(checkpoint, n.cluster.Now())
	if canInstall {
		n.appliedIndex = checkpoint.Position.Index
	}
	n.scheduleOutput()
	return canInstall
}

func (n *node) scheduleOutput() {
	if !n.isOutputDue {
		n.isOutputDue = true
		n.schedule(n.cluster.getLoopDelay(), n.handleOutput)
	}
}

func (n *node) handleOutput() {
	c := n.cluster
	var output Output
	n.isOutputDue = false
	n.group.TakeOutput(c.Now(), &output)
	c.checker.checkOutput(n, &output)
	n.recordChanges()

	if write := output.Write; write.Sequence != 0 {
		write.Entries = slices.Clone(write.Entries)
		n.unsyncedWrites = append(n.unsyncedWrites, write)
		n.schedule(c.getLatency(), func() { n.syncWrites(write.Sequence) })
	}
	for index := range output.Messages {
		c.send(&output.Messages[index])
	}
	n.finishReads(output.ConfirmedReadRound)
	if output.CatchUp != nil && !n.isTransferActive && !n.isCatchUpManual {
		n.startTransfer(*output.CatchUp)
	}
	n.scheduleTick()
}

func (n *node) recordChanges() {
	var ledTerm Term
	if n.group.GetRole() == RoleLeader {
		ledTerm = n.group.GetTerm()
	}
	if ledTerm != n.ledTerm && ledTerm == 0 {
		n.cluster.recordEvent(n, "stepped down")
	} else if ledTerm != n.ledTerm {
		n.cluster.recordEvent(n, "leads term %d", ledTerm)
	}
	if n.wasRecovering && !n.group.IsRecovering() {
		n.cluster.checker.checkRecovery(n)
		n.cluster.recordEvent(n, "recovered")
	}
	n.ledTerm, n.wasRecovering = ledTerm, n.group.IsRecovering()
}

func (n *node) finishReads(confirmedRound uint64) {
	n.reads = slices.DeleteFunc(n.reads, func(read pendingRead) bool {
		switch {
		case read.term != n.ledTerm:
			n.cluster.recordEvent(n, "refused the read of round %d", read.round)
		case read.round <= confirmedRound:
			n.cluster.checker.checkRead(n, read)
			n.cluster.recordEvent(n, "served the read of round %d at index %d", read.round, n.appliedIndex)
		default:
			return false
		}
		return true
	})
}

func (n *node) scheduleTick() {
	deadline := n.group.GetDeadline()
	if sched.GetEarlier(n.timerDeadline, deadline).Equal(n.timerDeadline) {
		return
	}
	n.timerDeadline = deadline
	n.schedule(max(0, deadline.Sub(n.cluster.Now())), func() {
		if !n.timerDeadline.Equal(deadline) {
			return
		}
		n.timerDeadline = time.Time{}
		if !n.isPassive {
			n.group.Tick(n.cluster.Now())
			n.scheduleOutput()
		}
	})
}

func (n *node) startTransfer(request CatchUp) {
	c := n.cluster
	member := request.Sources[c.random.IntN(len(request.Sources))]
	source := c.getNode(member.NodeID)
	if n.getActualBootID(source) == 0 || source.member != member {
		return // the leader repeats the request
	}
	checkpoint := source.group.CaptureState().Checkpoint
	n.isTransferActive = true
	n.schedule(c.getLatency()+c.getLatency(), func() {
		n.isTransferActive = false
		if n.install(checkpoint) {
			c.recordEvent(n, "installed checkpoint %d", checkpoint.Position.Index)
		}
	})
}

// syncWrites makes the writes up to sequence durable and acknowledges them.
func (n *node) syncWrites(sequence uint64) {
	var syncedSequence uint64
	for !n.isDiskStalled && len(n.unsyncedWrites) > 0 && n.unsyncedWrites[0].Sequence <= sequence {
		syncedSequence = n.unsyncedWrites[0].Sequence
		n.storeFirstWrite()
	}
	n.group.AcknowledgeWrite(syncedSequence, n.cluster.Now())
	n.scheduleOutput()
}

// storeFirstWrite applies the oldest unsynced write to the disk. It never modifies
// an array that a copy of the disk may share.
func (n *node) storeFirstWrite() {
	write, disk := n.unsyncedWrites[0], &n.disk
	n.unsyncedWrites = n.unsyncedWrites[1:]
	if write.HasHardState {
		disk.HardState = write.HardState
	}
	if write.Checkpoint != nil {
		disk.Checkpoint = *write.Checkpoint
	}
	disk.Entries = slices.DeleteFunc(slices.Clone(disk.Entries), func(entry Entry) bool {
		return write.DiscardsLog || entry.Index <= disk.Checkpoint.Position.Index ||
			len(write.Entries) > 0 && entry.Index >= write.Entries[0].Index
	})
	disk.Entries = append(disk.Entries, write.Entries...)
	disk.CommitIndex = write.CommitIndex
	n.cluster.checker.checkDisk(n, &write)
}
