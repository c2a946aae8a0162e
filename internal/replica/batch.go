package replica

import (
	"time"

	"github.com/churnlog/churnlog/internal/raft"
	"github.com/churnlog/churnlog/internal/sched"
	"github.com/churnlog/churnlog/internal/statemachine"
)

const (
	// maxBatchInterval bounds the wait for a batch whose followers are distant or stalled.
	maxBatchInterval = 6 * time.Millisecond
	// maxDeferral is how long a message that no append waits for may wait for the frame of a batch.
	maxDeferral = 10 * time.Millisecond
	// fullBatchBytes is the size from which waiting for more proposals saves little.
	fullBatchBytes = 256 << 10
)

// batcher is group commit for replication: proposals and read probes wait until the node's
// previous batch has finished, and then share one WAL sync and one frame per peer. An idle
// node delays nothing, and batches grow as the cluster slows down.
// journal/replication-batches.md has the measurements.
type batcher struct {
	// timer starts an iteration at deadline.
	timer *sched.Trigger
	// isOpen is set from the start of a batch to the end of that iteration.
	isOpen bool
	// number identifies the last batch, of which pendingCount proposals have not finished.
	number       uint64
	pendingCount int
	deadline     time.Time

	// waiting lists the replicas whose proposals.awaitsBatch is set.
	waiting []*replica
	// proposedBytes is the size of the proposals that arrived since the last batch.
	proposedBytes int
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

// openIfDue runs once per iteration.
func (b *batcher) openIfDue(now time.Time) {
	if b.pendingCount > 0 && b.proposedBytes < fullBatchBytes && now.Before(b.deadline) {
		if len(b.waiting) > 0 {
			b.timer.ScheduleAfter(b.deadline.Sub(now))
		}
		return
	}
	b.number++
	b.isOpen, b.pendingCount, b.proposedBytes, b.deadline = true, 0, 0, now.Add(maxBatchInterval)
	for _, r := range b.waiting {
		r.proposals.awaitsBatch = false
		r.markReady()
	}
	clear(b.waiting)
	b.waiting = b.waiting[:0]
}

func (b *batcher) addProposal(proposal *Proposal) {
	proposal.batchNumber = b.number
	b.pendingCount++
}

func (b *batcher) removeProposal(proposal *Proposal) {
	if proposal.batchNumber == b.number {
		b.pendingCount--
	}
	proposal.batchNumber = 0
}

func getMaxMessageDelay(message *raft.Message) time.Duration {
	if message.IsDeferrable {
		return maxDeferral
	}
	return 0
}
