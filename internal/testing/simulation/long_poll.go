package simulation

import (
	"math/rand/v2"
	"time"

	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/raft"
)

const maxLongPollWait = 2 * time.Second

var countDeferredRead = newCounter("path.long_poll_confirmed_after_its_wait")

// startLongPoll reads at the end of some partitions as a Fetch does: it waits before its confirmation if the host allows that.
func (s *simulation) startLongPoll(random *rand.Rand) {
	p := chooseOne(random, s.listProcesses()...)
	if p == nil || s.isConverging {
		return
	}
	p.postTask(func() {
		var reads []replica.Read
		var minIndexes []raft.Index
		isUrgent := drawBool(random, 0.3)
		for _, status := range p.Host.ListStatuses() {
			if machine, isPartition := status.Machine.(*partition.Machine); isPartition && status.IsServing && drawBool(random, 0.5) {
				reads = append(reads, replica.Read{GroupID: status.GroupID, IsUrgent: isUrgent, IsLongPoll: true, Offset: machine.GetEndOffset()})
				minIndexes = append(minIndexes, s.histories[status.GroupID].getLastIndex())
			}
		}
		checkReads := func() {
			for index := range reads {
				s.checkRead(&reads[index], minIndexes[index])
			}
		}
		timeout := chooseOne(random, requestTimeouts...)
		s.confirmReads(p, reads, timeout, func() {
			if len(reads) == 0 || reads[0].PendingRound == 0 {
				checkReads()
				return
			}
			awaitChange(p, reads, drawDuration(random, maxLongPollWait), func() {
				s.addCount(countDeferredRead)
				s.confirmReads(p, reads, timeout, checkReads)
			})
		})
	})
}

// awaitChange calls done once, when a group of reads changes or after maxWait.
func awaitChange(p *process, reads []replica.Read, maxWait time.Duration, done func()) {
	var watch *replica.Watch
	scheduleEnd := func() {
		p.postTask(func() {
			if watch != nil {
				watch.Stop()
				watch = nil
				done()
			}
		})
	}
	watch = p.Host.Watch(reads, scheduleEnd)
	p.loop.PostAfter(maxWait, scheduleEnd)
}
