package replica

import (
	"iter"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/data/admission"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/statemachine"
	"github.com/churnlog/churnlog/internal/core/storage"
)

const (
	// maxDeferral is how long a deferrable message waits for another one to the same peer.
	maxDeferral = 16 * time.Millisecond
	// maxRecordCommitDeferral applies to the announcement that records are committed, and to its response. It exceeds
	// the heartbeat interval, so they need no packet of their own. No client waits for a follower to apply records.
	maxRecordCommitDeferral = 250 * time.Millisecond
)

// peer is another node with which this one shares groups. It exists, and retains
// the link, for exactly as long as that holds.
type peer struct {
	// groupIDs is sorted. An insertion into pointers would cost a write barrier for each.
	groupIDs []identity.GroupID
	bootID   identity.BootID // of the latest link
	heartbeatState
	probeState
	crashHistory
	roundTrip roundTrip
	// distantSampleCount counts the consecutive round trips of at least minDistantRoundTrip.
	distantSampleCount int
}

// updatePeers derives r.peerIDs from r.observed: the other members, and the leader,
// which a stale configuration may not list.
func (r *replica) updatePeers() {
	peerIDs := []identity.NodeID{r.observed.leader.NodeID}
	for _, member := range r.observed.configuration.ListMembers() {
		peerIDs = append(peerIDs, member.NodeID)
	}
	slices.Sort(peerIDs)
	peerIDs = slices.DeleteFunc(slices.Compact(peerIDs), func(nodeID identity.NodeID) bool {
		return nodeID == 0 || nodeID == r.host.nodeID
	})
	for _, nodeID := range peerIDs {
		if !slices.Contains(r.peerIDs, nodeID) {
			r.host.attachPeer(nodeID, r)
		}
	}
	for _, nodeID := range r.peerIDs {
		if !slices.Contains(peerIDs, nodeID) {
			r.host.detachPeer(nodeID, r)
		}
	}
	r.peerIDs = peerIDs
}

func (h *Host) attachPeer(nodeID identity.NodeID, r *replica) {
	p := h.peers[nodeID]
	if p == nil {
		p = &peer{bootID: h.config.Transport.GetBootID(nodeID), roundTrip: roundTrip{measuredAt: h.config.Loop.Now()}}
		h.peers[nodeID] = p
		h.config.Transport.Retain(nodeID)
	}
	index, _ := slices.BinarySearch(p.groupIDs, r.assignment.GroupID)
	p.groupIDs = slices.Insert(p.groupIDs, index, r.assignment.GroupID)
}

func (h *Host) detachPeer(nodeID identity.NodeID, r *replica) {
	p := h.peers[nodeID]
	index, _ := slices.BinarySearch(p.groupIDs, r.assignment.GroupID)
	p.groupIDs = slices.Delete(p.groupIDs, index, index+1)
	if len(p.groupIDs) == 0 {
		h.disks.setPeerLevel(p, storage.DiskNormal)
		delete(h.peers, nodeID)
		h.config.Transport.Release(nodeID)
	}
}

func (h *Host) iterateSharedReplicas(p *peer) iter.Seq[*replica] {
	return func(yield func(*replica) bool) {
		for _, groupID := range p.groupIDs {
			if !yield(h.replicas[groupID]) {
				return
			}
		}
	}
}

func (h *Host) isReachable(nodeID identity.NodeID) bool {
	return h.config.Transport.GetBootID(nodeID) != 0
}

// HandlePeerUp implements transport.Observer.
func (h *Host) HandlePeerUp(nodeID identity.NodeID) {
	now, bootID := h.config.Loop.Now(), h.config.Transport.GetBootID(nodeID)
	h.config.Health.OpenLink(nodeID, now)
	if p := h.peers[nodeID]; p != nil {
		if p.bootID == bootID {
			h.config.Health.RecordReconnection(nodeID, now)
		} else {
			h.recordRestart(nodeID, p, now)
		}
		p.bootID, p.roundTrip = bootID, roundTrip{measuredAt: now}
	}
	h.handleLinkChange(nodeID, (*raft.Group).HandlePeerUp)
}

// HandlePeerDown implements transport.Observer.
func (h *Host) HandlePeerDown(nodeID identity.NodeID) {
	h.config.Health.CloseLink(nodeID)
	if p := h.peers[nodeID]; p != nil {
		p.wasLeadingAtLinkLoss = !p.declinesLeadership && (p.followedDigest != 0 || h.config.Loop.Now().Before(p.transferDeadline))
	}
	h.handleLinkChange(nodeID, (*raft.Group).HandlePeerDown)
}

func (h *Host) handleLinkChange(nodeID identity.NodeID, notify func(*raft.Group, identity.NodeID, time.Time)) {
	h.earlyPreVotes = earlyPreVotes{} // no message outlasts its link
	p := h.peers[nodeID]
	if p == nil {
		return
	}
	p.declinesLeadership, p.stallReport = false, nil
	p.abandonProbes()
	h.prober.hasChanged, h.sharedProber.hasChanged = true, true
	now := h.config.Loop.Now()
	for r := range h.iterateSharedReplicas(p) {
		notify(r.group, nodeID, now)
		r.markReady()
	}
}

// HandleMessages implements transport.Receiver.
func (h *Host) HandleMessages(from identity.NodeID, payload []byte) {
	isDiskBacklogged, reader, hasEntries := h.getDiskPressure() == admission.PressureCritical, codec.NewReader(payload), false
	for reader.Len() > 0 {
		message := h.inbox.decodeMessage(&reader)
		if message == nil {
			h.config.Logger.Error("dropped malformed Raft messages", "peer_node_id", from, "error", reader.Err())
			break
		}
		switch message.From.NodeID, message.To.NodeID = from, h.nodeID; {
		case message.Kind == raft.MessageReadProbe, message.Kind == raft.MessageReadProbeResponse:
			h.handleProbeMessage(message, hasEntries)
		case len(message.Entries) > 0 && (isDiskBacklogged || !h.reserveDiskSpace(message.Entries)):
			h.stats.DroppedMessageCount++
			clear(message.Entries)
		default:
			hasEntries = hasEntries || len(message.Entries) > 0
			h.inbox.keepMessage()
		}
	}
	switch {
	case !h.canFork:
		h.deliverMessages(h.config.Loop.Now())
	case h.inbox.isFull():
		h.processInputs(h.config.Loop.Now())
		fallthrough
	default:
		h.iteration.Schedule() // the lanes take the frames of all peers together
	}
}

// deliverMessages empties the inbox on the loop.
func (h *Host) deliverMessages(now time.Time) {
	var counts messageCounts
	for index, r := range h.inbox.listReceivers(h.inbox.pendingIndexes, h.replicas) {
		message := &h.inbox.messages[index]
		switch {
		case r != nil:
			r.stepGroup(message, &counts, now)
			if r.markReady(); len(h.readyReplicas) >= maxWarmReplicaCount {
				h.processReadyReplicas(now)
			}
		case h.isRetired(message.To.ReplicaID):
			counts.staleCount++
		default:
			counts.droppedCount++
			h.earlyPreVotes.addMessage(message, now)
		}
		clear(message.Entries)
	}
	h.inbox.reset()
	counts.moveTo(&h.stats)
}

// flushInbox precedes a heartbeat, which must not overtake the messages of its link.
func (h *Host) flushInbox() {
	if len(h.inbox.messages) > 0 {
		h.processInputs(h.config.Loop.Now())
	}
}

func (r *replica) stepGroup(message *raft.Message, counts *messageCounts, now time.Time) {
	if isStale := r.group.Step(message, now); isStale {
		counts.staleCount++
	} else {
		r.retention.ObserveMessage(message, r.group.GetTerm())
	}
}

func getMaxMessageDelay(message *raft.Message) time.Duration {
	if message.IsDeferrable {
		return maxDeferral
	}
	return 0
}

// getOutbox returns nil if message must be dropped.
func (r *replica) getOutbox(message *raft.Message) *codec.Gather {
	switch links, to := r.host.config.Transport, message.To.NodeID; {
	case r.space.isWithheld(message) || r.isUnwinnablePreVote(message):
		return nil
	case r.assignment.Kind == statemachine.KindMetadata && links.HasBypass(to):
		return links.GetUrgentOutbox(to)
	default:
		return links.GetOutbox(to, r.getMaxDelay(message))
	}
}

func (r *replica) getMaxDelay(message *raft.Message) time.Duration {
	if message.IsDeferrable && r.assignment.Kind == statemachine.KindPartition && r.assignment.Move == (raft.Move{}) {
		return maxRecordCommitDeferral
	}
	return getMaxMessageDelay(message)
}

func (r *replica) sendMessage(message *raft.Message) {
	outbox := r.getOutbox(message)
	if outbox == nil {
		r.host.stats.DroppedMessageCount++
		return
	}
	if isAppendRejection(message) {
		r.host.stats.AppendRejectionCount++
	}
	if len(message.Entries) > 0 && r.assignment.Kind != statemachine.KindMetadata {
		r.host.prober.observeEntries(message.To.NodeID)
	}
	raft.AppendMessage(outbox, message)
}
