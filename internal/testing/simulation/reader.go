package simulation

import (
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/raft"
)

const (
	viewReadInterval    = time.Second
	replicaReadInterval = 100 * time.Millisecond
	maxReadRecords      = 50
)

// readWorkload reads records and metadata through every path of the core.
type readWorkload struct{ baseWorkload }

func newReadWorkload(s *simulation) workload { return readWorkload{baseWorkload{s}} }

// checkFinalState reads all records of every replica.
func (w readWorkload) checkFinalState() {
	for _, p := range w.simulation.listProcesses() {
		for _, status := range p.Host.ListStatuses() {
			if machine, isPartition := status.Machine.(*partition.Machine); isPartition {
				w.simulation.checkServedRecords(&status, machine.GetOffsets())
			}
		}
	}
}

func (w readWorkload) start() {
	s := w.simulation
	// A scenario with few appends has few reads too, so that its groups become idle.
	s.repeatAction(s.scenario.appendInterval, s.readPartitions)
	s.repeatAction(2*s.scenario.appendInterval, s.readThroughAnyNode)
	s.repeatActionWith(s.newRandomStream("view reads"), viewReadInterval, s.readView)
	pollRandom := s.newRandomStream("long polls")
	s.repeatActionWith(pollRandom, 4*s.scenario.appendInterval, func() { s.startLongPoll(pollRandom) })
	s.repeatAction(replicaReadInterval, s.readAnyReplica)
}

func (s *simulation) readPartitions() {
	groupID := s.choosePartition()
	p := s.chooseServer(groupID)
	if groupID == 0 || p == nil || s.isConverging {
		return
	}
	// The later reads of a call wait for the first, while their groups may change leaders.
	groupIDs := []identity.GroupID{groupID}
	for drawBool(s.random, 0.5) {
		groupIDs = append(groupIDs, s.choosePartition())
	}
	// The read begins on the loop, so a paused leader gets it as soon as it resumes.
	p.postTask(func() {
		reads, minIndexes := make([]replica.Read, len(groupIDs)), make([]raft.Index, len(groupIDs))
		for index, groupID := range groupIDs {
			reads[index].GroupID, minIndexes[index] = groupID, s.histories[groupID].getLastIndex()
		}
		s.confirmReads(p, reads, chooseOne(s.random, requestTimeouts...), func() {
			for index := range reads {
				s.checkRead(&reads[index], minIndexes[index])
			}
		})
	})
}

var countSharedRead = newCounter("path.read_confirmed_off_the_loop")

// confirmReads calls the host as a connection does: in even milliseconds one on the core loop, and in odd ones one on an I/O loop.
func (s *simulation) confirmReads(p *process, reads []replica.Read, timeout time.Duration, done func()) {
	if p.loop.Now().UnixMilli()%2 == 0 {
		p.Host.ConfirmReads(reads, timeout, done)
		return
	}
	finish := func(isDone bool, _ *replica.ProbeWait) {
		if !isDone {
			p.Host.ConfirmReads(reads, timeout, done)
			return
		}
		s.addCount(countSharedRead)
		done()
	}
	if isDone, wait := p.Host.TryConfirmReads(reads); wait == nil {
		finish(isDone, nil)
	} else {
		p.postTask(func() {
			p.Host.AwaitProbes(wait, func() { p.postTask(func() { finish(p.Host.TryConfirmReads(reads)) }) })
		})
	}
}

func (s *simulation) readView() {
	p := chooseOne(s.random, s.listProcesses()...)
	if p == nil || s.isConverging {
		return
	}
	p.postTask(func() {
		minVersion := s.view.Version
		p.Agent.SyncView(func(view *metadata.View, err error) { s.checkViewRead(view, err, minVersion) })
	})
}

// readAnyReplica reads from leaders and followers alike, since any of them may lead next.
func (s *simulation) readAnyReplica() {
	p := chooseOne(s.random, s.listProcesses()...)
	if p == nil || s.isConverging {
		return
	}
	status, exists := p.Host.GetStatus(s.choosePartition())
	if !exists || s.selectRecord(p.machine, status.ReplicaID) == nil || s.view.IsReplicaRetired(status.ReplicaID) {
		return
	}
	offsets := status.Machine.(*partition.Machine).GetOffsets()
	offsets.Start += s.random.Int64N(offsets.End - offsets.Start + 1)
	offsets.End = min(offsets.End, offsets.Start+maxReadRecords)
	s.checkServedRecords(&status, offsets)
}
