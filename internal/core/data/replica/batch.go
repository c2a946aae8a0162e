package replica

import (
	"time"

	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/statemachine"
)

const (
	// maxPausePerRequest bounds the pause that each request of a batch adds, except the first.
	// Few requests gain little from a batch, and synchronous clients would lose throughput.
	maxPausePerRequest = 1500 * time.Microsecond
	// fullBatchBytes is the size from which waiting for more proposals saves little.
	fullBatchBytes = 256 << 10
	// maxDeferral is how long a deferrable message waits for the frame of a batch.
	maxDeferral = sched.MaxBatchInterval + 4*time.Millisecond
)

// batcher makes proposals and read probes wait for each other while the machine is short of
// CPU time, so that they share one WAL sync and one frame per peer. All other messages,
// acknowledgements included, leave at once. journal/replication-batches.md has the measurements.
type batcher struct {
	startPause func(maxPause time.Duration) time.Duration
	// timer starts an iteration at pausedUntil.
	timer       *sched.Trigger
	pausedUntil time.Time
	// isOpen is set during an iteration that starts a batch.
	isOpen bool

	// waiting lists the replicas whose proposals.awaitsBatch is set.
	waiting []*replica
	// The requests since the last batch, and the size of their commands.
	requestCount, proposedBytes int
}

// deferReplica reports whether the proposals of r must wait for the next batch, which then
// makes r ready. A replica that has waited for the window must not lose its turn there.
func (b *batcher) deferReplica(r *replica) bool {
	if b.isOpen || r.assignment.Kind != statemachine.KindPartition || r.host.window.admitted == r {
		return false
	}
	if !r.proposals.awaitsBatch {
		r.proposals.awaitsBatch = true
		b.waiting = append(b.waiting, r)
	}
	return true
}

// startIteration starts a batch if one is due.
func (b *batcher) startIteration(now time.Time) {
	if b.isOpen = !now.Before(b.pausedUntil) || b.proposedBytes >= fullBatchBytes; !b.isOpen {
		return
	}
	b.pausedUntil = now
	if b.requestCount > 1 && b.startPause != nil {
		b.pausedUntil = now.Add(b.startPause(time.Duration(b.requestCount-1) * maxPausePerRequest))
	}
	for _, r := range b.waiting {
		r.proposals.awaitsBatch = false
		r.addToReadyList()
	}
	clear(b.waiting)
	b.waiting, b.requestCount, b.proposedBytes = b.waiting[:0], 0, 0
}

func (b *batcher) finishIteration(now time.Time) {
	b.isOpen = false
	if len(b.waiting) > 0 {
		b.timer.ScheduleAfter(b.pausedUntil.Sub(now))
	}
}

func getMaxMessageDelay(message *raft.Message) time.Duration {
	if message.IsDeferrable {
		return maxDeferral
	}
	return 0
}
