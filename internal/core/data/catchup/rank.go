package catchup

import (
	"cmp"

	"github.com/google/btree"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/data/pacing"
)

const btreeDegree = 16

// priority orders transfers; a lower value goes first.
type priority int

const (
	priorityController priority = iota
	prioritySmallGap            // delays the others by almost nothing, and may be a final round
	priorityUrgent
	priorityNormal
)

// rank is the key of a transfer in a transferQueue. No two transfers have the same.
type rank struct {
	priority       priority
	policyPriority pacing.Priority
	// sizeRank orders transfers of equal priority. Groups that lack a voter go smallest first,
	// which minimizes their total time at risk. Others go largest first, so that none is left to
	// finish alone, and keep that rank until their last round.
	sizeRank       int64
	transferNumber uint64
}

func compareRanks(left, right rank) int {
	return cmp.Or(
		cmp.Compare(left.priority, right.priority),
		cmp.Compare(left.policyPriority, right.policyPriority),
		cmp.Compare(left.sizeRank, right.sizeRank),
		cmp.Compare(left.transferNumber, right.transferNumber))
}

type rankedTransfer struct {
	rank     rank
	transfer *Transfer
}

// transferQueue orders transfers by the rank with which they were inserted.
type transferQueue struct {
	*btree.BTreeG[rankedTransfer]
}

func newTransferQueue() transferQueue {
	return transferQueue{btree.NewG(btreeDegree, func(left, right rankedTransfer) bool { return compareRanks(left.rank, right.rank) < 0 })}
}

// findNext returns the first element whose rank exceeds previous.
func (q transferQueue) findNext(previous rank) (next rankedTransfer, exists bool) {
	previous.transferNumber++
	q.AscendGreaterOrEqual(rankedTransfer{rank: previous}, func(element rankedTransfer) bool {
		next, exists = element, true
		return false
	})
	return next, exists
}

func (t *Transfer) getPriority() priority {
	switch {
	case t.request.GroupID == identity.ControllerGroupID:
		return priorityController
	case !t.needsStartSlot && !t.hasLargeGap:
		return prioritySmallGap
	case t.request.Target.IsUrgent:
		return priorityUrgent
	default:
		return priorityNormal
	}
}

// requestStartSlot queues the first round of a transfer, or the one after a failure.
func (t *Transfer) requestStartSlot() {
	s := t.service
	t.leaveQueues()
	t.releaseStartSlot()
	s.lastTransferNumber++
	t.rank.transferNumber, t.needsStartSlot = s.lastTransferNumber, true
	t.updateRank()
	s.admission.trigger.Schedule()
}

// updateRank must follow every change of the priority, the policy, the round or its remaining bytes.
func (t *Transfer) updateRank() {
	a := &t.service.admission
	t.leaveQueues()
	t.rank.priority, t.rank.policyPriority, t.rank.sizeRank = t.getPriority(), t.policy.Priority, t.getRemainingBytes()
	if t.rank.priority == priorityNormal && t.policy.Priority >= pacing.PriorityPlanned {
		t.rank.sizeRank = -t.largestGapBytes
	}
	switch {
	case t.isStopped:
	case t.needsStartSlot:
		t.rank.policyPriority, t.rank.sizeRank = 0, 0 // so that retries cannot starve others
		a.waiting.ReplaceOrInsert(rankedTransfer{t.rank, t})
	case t.getRemainingBytes() > 0 || t.hasLargeGap && t.round != nil:
		a.requesting.ReplaceOrInsert(rankedTransfer{t.rank, t})
	}
}

func (t *Transfer) leaveQueues() {
	t.service.admission.waiting.Delete(rankedTransfer{rank: t.rank})
	t.service.admission.requesting.Delete(rankedTransfer{rank: t.rank})
}
