package simulation

import (
	"math/rand/v2"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/service/forward"
	"github.com/churnlog/churnlog/internal/core/service/zoneread"
)

const (
	zoneReadProbability = 0.5
	redirectionInterval = 500 * time.Millisecond
)

var (
	countZoneRead        = newCounter("checked.zone_read")
	countLaggingZoneRead = newCounter("path.zone_read_at_follower_behind_leader")
	countUnservedRead    = newCounter("path.zone_read_needs_leader")
	countZoneLongPoll    = newCounter("path.zone_read_passes_confirmed_end")
	countRedirection     = newCounter("path.reader_redirected_to_follower")
)

// zoneReadWorkload has consumers that name a zone. They read at any replica, however far it lags.
type zoneReadWorkload struct {
	baseWorkload
	random *rand.Rand
}

func newZoneReadWorkload(s *simulation) workload {
	random := s.newRandomStream("zone reads")
	if !drawBool(random, zoneReadProbability) {
		return inactiveWorkload{}
	}
	return &zoneReadWorkload{baseWorkload{s}, random}
}

func (w *zoneReadWorkload) start() {
	s := w.simulation
	s.repeatActionWith(w.random, s.scenario.appendInterval, w.readAtReplica)
	s.repeatActionWith(w.random, redirectionInterval, w.redirectReaders)
}

// choosePartitions returns a process and some of the partitions of which it has a replica.
func (w *zoneReadWorkload) choosePartitions() (p *process, groupIDs []identity.GroupID) {
	if p = chooseOne(w.random, w.simulation.listProcesses()...); !p.canForward() || w.simulation.isConverging {
		return nil, nil
	}
	for _, status := range p.Host.ListStatuses() {
		if partition.GetReader(status.Machine) != nil && w.simulation.histories[status.GroupID] != nil && drawBool(w.random, 0.3) {
			groupIDs = append(groupIDs, status.GroupID)
		}
	}
	return p, groupIDs
}

// redirectReaders makes leaders renew their terms when these followers fail or leave.
func (w *zoneReadWorkload) redirectReaders() {
	p, groupIDs := w.choosePartitions()
	rack := chooseOne(w.random, w.simulation.machines...).zone
	for _, groupID := range groupIDs {
		p.postTask(func() {
			redirections := []zoneread.Redirection{{GroupID: groupID}}
			if p.ZoneReads.ChooseFollowers(redirections, rack, true); redirections[0].NodeID != 0 {
				w.simulation.addCount(countRedirection)
			}
		})
	}
}

// zoneReadStart describes a partition when its read begins.
type zoneReadStart struct {
	committedLog
	stableOffset int64
}

func (w *zoneReadWorkload) readAtReplica() {
	s := w.simulation
	p, groupIDs := w.choosePartitions()
	if len(groupIDs) == 0 {
		return
	}
	p.postTask(func() {
		reads, starts := make([]zoneread.Read, len(groupIDs)), make([]zoneReadStart, len(groupIDs))
		for index, groupID := range groupIDs {
			h := s.histories[groupID]
			starts[index] = zoneReadStart{h.describeLog(), partition.GetReader(h.reference).GetLastStableOffset()}
			offset := max(starts[index].endOffset-w.random.Int64N(maxReadRecords)>>w.random.IntN(7), 0)
			reads[index].Query = forward.Query{GroupID: groupID, Offset: offset, IsCommittedOnly: drawBool(w.random, 0.5)}
		}
		p.ZoneReads.Read(reads, func() {
			var watched []replica.Read
			for index := range reads {
				if w.checkRead(&reads[index], starts[index]); reads[index].Reader != nil {
					watched = append(watched, reads[index].Local)
				}
			}
			if p.isExiting {
				return
			}
			awaitChange(p, watched, drawDuration(w.random, maxLongPollTime), func() {
				for index := range reads {
					// A Fetch is confirmed again after a change of the leader or the replica.
					status, _ := p.Host.GetStatus(reads[index].GroupID)
					if read := &reads[index]; read.Reader != nil && read.Reader == partition.GetReader(status.Machine) && status.Leader == read.Local.Leader {
						w.checkRead(read, starts[index])
					}
				}
			})
		})
	})
}

// checkRead requires offsets that cover all that was committed at the start, and the committed records up to them.
func (w *zoneReadWorkload) checkRead(read *zoneread.Read, start zoneReadStart) {
	s := w.simulation
	if read.Reader == nil { // readThroughAnyNode checks the leader's answers
		if read.Err == nil {
			s.addCount(countUnservedRead)
		}
		return
	}
	h, offsets, local := s.histories[read.GroupID], read.GetOffsets(), read.Reader.GetOffsets()
	current, limit := partition.GetReader(h.reference).GetOffsets(), offsets.GetLimit(read.IsCommittedOnly)
	switch {
	case offsets.End < start.endOffset || offsets.End > current.End || offsets.Start > current.Start:
		reportViolation(checkOrder, "zone read of group %d: expected an end offset from %d to %d and a start offset up to %d, actual %+v",
			read.GroupID, start.endOffset, current.End, current.Start, offsets)
	case offsets.GetStable() < start.stableOffset || offsets.GetStable() > current.GetStable():
		reportViolation(checkTransactions, "zone read of group %d: expected a last stable offset from %d to %d, actual %d",
			read.GroupID, start.stableOffset, current.GetStable(), offsets.GetStable())
	case read.Offset < limit && read.Offset >= local.GetLimit(read.IsCommittedOnly):
		reportViolation(checkOrder, "zone read of group %d: the replica with offsets %+v lacks offset %d, which is below %d", read.GroupID, local, read.Offset, limit)
	case max(read.Offset, read.Reader.GetCleanedOffset()) < start.cleanedOffset:
		reportViolation(checkCompaction, "zone read of group %d serves offset %d without the pass up to offset %d", read.GroupID, read.Offset, start.cleanedOffset)
	}
	if s.addCount(countZoneRead); local.End < offsets.End {
		s.addCount(countLaggingZoneRead)
	} else if offsets.End > read.Offsets.End {
		s.addCount(countZoneLongPoll)
	}
	if read.IsCommittedOnly && s.transactions != nil && s.transactions.partitions[read.GroupID] != nil { // readAnyReplica checks the other records
		batches, aborted, _ := read.Reader.ReadCommitted(nil, read.Offset, limit, 8*s.scenario.maxValueBytes, true, false)
		s.transactions.checkCommittedRead(h, read.Offset, batches, aborted)
	}
}
