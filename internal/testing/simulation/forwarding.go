package simulation

import (
	"bytes"
	"errors"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/service/forward"
)

const (
	// forwardingProbability is the share of connections whose client ignores leader hints.
	forwardingProbability = 0.4
	maxRemovalGrace       = 2 * time.Second
	maxLongPollTime       = time.Second
)

var (
	countForwardedAppend = newCounter("checked.forwarded_append")
	countForwardedRead   = newCounter("checked.forwarded_read")
	countFollowerRead    = newCounter("path.forwarded_read_from_own_replica")
	countRetiredOrigin   = newCounter("path.forwarded_by_retired_node")
)

// openConnection returns nil if no process runs. A client that ignores hints may be on any node.
func (s *simulation) openConnection(groupID identity.GroupID) *connection {
	server := s.chooseServer(groupID)
	if server == nil {
		return nil
	}
	if origin := chooseOne(s.random, server, chooseOne(s.random, s.listProcesses()...)); origin.canForward() && drawBool(s.random, forwardingProbability) {
		return &connection{server: origin, isForwarded: true}
	}
	return &connection{server: server}
}

// canForward reports whether the Kafka server of the process would accept requests.
func (p *process) canForward() bool { return p != nil && p.Agent.GetView() != nil }

func (c *connection) propose(proposal *replica.Proposal, timeout time.Duration, done func()) {
	if !c.isForwarded {
		c.server.Host.Propose([]*replica.Proposal{proposal}, timeout, done)
		return
	}
	c.server.Router.Propose([]*replica.Proposal{proposal}, timeout, func() {
		if proposal.Err == nil {
			c.server.countForwarding(countForwardedAppend, proposal.Leader)
		}
		done()
	})
}

func (p *process) countForwarding(kind counter, leader replica.Leader) {
	if s, nodeID := p.machine.simulation, p.Agent.GetNodeID(); leader.NodeID != nodeID {
		s.addCount(kind)
		if s.view.IsNodeRetired(nodeID) {
			s.addCount(countRetiredOrigin)
		}
	}
}

// checkAttemptOrder requires that no attempt overtakes an earlier one of its connection, or
// the retry that follows the refusal of one. A producer without sequence numbers depends on that.
func (c *connection) checkAttemptOrder() {
	var lastIndex raft.Index
	followsRefusal := false
	for _, a := range c.inFlight {
		if a.index != 0 && (a.index < lastIndex || followsRefusal) {
			reportViolation(checkOrder, "the append at index %d of group %d overtook an earlier one of its connection", a.index, a.proposal.GroupID)
		}
		lastIndex, followsRefusal = max(lastIndex, a.index), followsRefusal || a.isRefused
	}
}

// exitAfterGrace keeps a retired process up for a while, as --removal-grace does.
func (p *process) exitAfterGrace(done func()) {
	s := p.machine.simulation
	s.simulator.Schedule(chooseOne(s.random, 0, drawDuration(s.random, maxRemovalGrace)), func() {
		if !p.isExiting {
			p.scheduleExit(done)
		}
	})
}

// readThroughAnyNode sends a forwarded read, and follows it with a long poll.
func (s *simulation) readThroughAnyNode() {
	groupID, p := s.choosePartition(), chooseOne(s.random, s.listProcesses()...)
	if groupID == 0 || !p.canForward() || s.isConverging {
		return
	}
	p.postTask(func() {
		before := s.histories[groupID].describeLog()
		offset := max(before.endOffset-s.random.Int64N(maxReadRecords)>>s.random.IntN(6), 0)
		reads := []forward.Read{{Query: forward.Query{GroupID: groupID, Offset: offset, MaxBytes: drawInt(s.random, 1, s.scenario.maxValueBytes)}}}
		p.Router.Read(reads, func() {
			p.checkForwardedRead(&reads[0], before)
			if !p.isExiting {
				p.loop.PostAfter(drawDuration(s.random, maxLongPollTime), p.Router.Watch(reads, func() {}))
			}
		})
	})
}

// committedLog describes a partition at one moment.
type committedLog struct {
	endOffset, cleanedOffset int64
	lastRewriteID            uint64
}

func (h *history) describeLog() committedLog {
	return committedLog{h.records.getEndOffset(), partition.GetReader(h.reference).GetCleanedOffset(), h.records.getLastRewriteID()}
}

// checkForwardedRead requires that read covers what was committed before it began, and that it returns committed batches.
func (p *process) checkForwardedRead(read *forward.Read, before committedLog) {
	s, minEndOffset := p.machine.simulation, before.endOffset
	h := s.histories[read.GroupID]
	switch {
	case errors.Is(read.Err, partition.ErrSealed) && h.reference.IsSealed():
	case errors.Is(read.Err, partition.ErrOffsetOutOfRange) && read.Offset < h.records.startOffset:
	case read.Err != nil:
		checkRefusal(read.Err)
	case read.Offsets.End < minEndOffset || read.Offsets.End > h.records.getEndOffset():
		reportViolation(checkOrder, "forwarded read of group %d from leader %+v: expected an end offset from %d to %d, actual %d",
			read.GroupID, read.Leader, minEndOffset, h.records.getEndOffset(), read.Offsets.End)
	case read.Reader != nil && max(read.Offset, read.Reader.GetCleanedOffset()) < before.cleanedOffset:
		reportViolation(checkCompaction, "a follower of group %d serves offset %d without the pass up to offset %d", read.GroupID, read.Offset, before.cleanedOffset)
	case read.Reader != nil: // readAnyReplica checks the records of followers
		p.countForwarding(countFollowerRead, read.Leader)
	case len(read.Batches) == 0 && read.Offset < h.uploadedOffset: // its segment is being loaded
	default:
		p.countForwarding(countForwardedRead, read.Leader)
		h.checkForwardedBatches(read, before.lastRewriteID)
	}
}

// checkForwardedBatches accepts the batches of any one moment since the read began, after rewrite minRewriteID.
func (h *history) checkForwardedBatches(read *forward.Read, minRewriteID uint64) {
	for rewriteID := minRewriteID; rewriteID <= h.records.getLastRewriteID(); rewriteID++ {
		var expected []byte
		for offset := read.Offset; read.Offsets.Start <= offset && offset < read.Offsets.End && len(expected) < max(len(read.Batches), 1); {
			batch := h.records.getBatch(offset, rewriteID)
			if offset = batch.GetEndOffset(); batch.GetRecordCount() > 0 || offset >= read.Offsets.End && len(expected) == 0 {
				expected = append(expected, batch...)
			}
		}
		if bytes.Equal(expected, read.Batches) {
			return
		}
	}
	reportViolation(checkOrder, "forwarded read of group %d at offset %d returned other batches than the committed ones", h.groupID, read.Offset)
}
