// Package admission decides when the proposals of a node enter their Raft logs.
//
// Each group is a Flow, and all flows wait in one Queue, which serves them in turn. A proposal
// takes one token per byte and returns them with its outcome. The Queue admits proposals in
// batches, each of which shares one WAL sync and one frame per peer. A batch starts when the
// previous one has committed, so its size follows the speed of the network and the disks, and a
// proposal that finds none in flight does not wait.
//
// The package performs no I/O, reads no clock and is not safe for concurrent use.
// journal/admission.md has the measurements.
package admission

import (
	"time"

	"github.com/gammazero/deque"

	"github.com/churnlog/churnlog/internal/base/prefetch"
)

const (
	// MaxBatchInterval is the longest time for which an uncommitted batch delays the next one.
	MaxBatchInterval = 8 * time.Millisecond
	// PipelinedInterval replaces MaxBatchInterval once a batch has only proposals of distant
	// flows left. The number of batches in flight then grows with the round trip.
	PipelinedInterval = time.Millisecond
	// After a commit that took less than fastServiceTime, fastInterval replaces both. The nodes
	// are then near and not overloaded, and the WAL's own group commit forms the batches.
	fastServiceTime = 2 * time.Millisecond
	fastInterval    = 300 * time.Microsecond
	// fullBatchBytes is the size from which a batch starts at once, because its bytes cost
	// more than its packets and its sync.
	fullBatchBytes = 256 << 10
)

// Source holds the waiting proposals of one group. Its methods may call Queue.Release.
type Source interface {
	// PrepareProposal describes the first proposal. If it returns false, because there is none
	// or the group cannot append, the flow leaves the Queue until the next Enqueue.
	PrepareProposal() (sizeBytes int, arrivedAt time.Time, exists bool)
	// AppendProposal appends that proposal to the log. Its outcome must release grant.
	AppendProposal(grant Grant)
}

// Grant is the admission of one proposal. The zero value holds no tokens.
type Grant struct {
	queueTime   time.Duration
	admittedAt  time.Time
	flow        *Flow
	sizeBytes   int
	batchNumber uint64
	isDistant   bool // of flow, at the admission
	// isShared means that the tokens are from the shared pool, and not from the flow's reserve. epoch is that of the pool.
	isShared bool
	epoch    uint64
}

// GetAdmissionTime returns the start of the batch that admitted the proposal.
func (g *Grant) GetAdmissionTime() time.Time { return g.admittedAt }

// GetSizeBytes returns the number of tokens.
func (g *Grant) GetSizeBytes() int { return g.sizeBytes }

// PrefetchFlow loads what Queue.Release changes.
func (g *Grant) PrefetchFlow() { prefetch.Object(g.flow) }

// Queue admits the proposals of one node. The zero value is empty.
type Queue struct {
	// waiting lists the flows whose isWaiting is set, in the order of their next turns.
	waiting  deque.Deque[*Flow]
	blocked  []*Flow // scratch space of Admit
	pool     sharedPool
	poolSize poolSize
	// waitingBytes counts the first proposal of each flow that lacked tokens, and all that have arrived since.
	waitingBytes int

	latest batch
	// isFast means that the last commit took less than fastServiceTime.
	isFast bool
}

type batch struct {
	number    uint64
	startedAt time.Time
	// The unreleased grants, and those among them of flows that are not distant.
	grantCount, nearGrantCount int
}

func (b *batch) countGrant(grant *Grant, delta int) {
	b.grantCount += delta
	if !grant.isDistant {
		b.nearGrantCount += delta
	}
}

// Enqueue makes flow wait for a turn, unless it does already. arrivedBytes is the size
// of the proposals that it has gained since the last call.
func (q *Queue) Enqueue(flow *Flow, arrivedBytes int) {
	q.waitingBytes += arrivedBytes
	if !flow.isWaiting {
		flow.isWaiting = true
		q.waiting.PushBack(flow)
	}
}

// Admit starts a batch if one is due and some proposal gets its tokens, and reports whether it did.
// The flows take turns of one proposal until none can continue.
func (q *Queue) Admit(now time.Time, pressure Pressure) bool {
	if q.waiting.Len() == 0 || now.Before(q.GetBatchDeadline()) && q.waitingBytes < fullBatchBytes {
		return false
	}
	q.waitingBytes = 0
	next := batch{number: q.latest.number + 1, startedAt: now}
	for q.waiting.Len() > 0 {
		flow := q.waiting.PopFront()
		sizeBytes, arrivedAt, exists := flow.source.PrepareProposal()
		grant := Grant{admittedAt: now, flow: flow, sizeBytes: sizeBytes, batchNumber: next.number}
		switch {
		case !exists:
			flow.isWaiting = false
		case q.takeTokens(&grant, pressure):
			grant.queueTime, grant.isDistant = now.Sub(arrivedAt), flow.isDistant
			next.countGrant(&grant, 1)
			flow.source.AppendProposal(grant)
			q.waiting.PushBack(flow)
		default:
			q.blocked = append(q.blocked, flow)
			q.waitingBytes += sizeBytes
		}
	}
	for _, flow := range q.blocked {
		q.waiting.PushBack(flow)
	}
	clear(q.blocked)
	q.blocked = q.blocked[:0]
	if next.grantCount == 0 {
		return false
	}
	q.latest = next
	return true
}

// RecordCommit returns how long a committed proposal waited for its admission, and the time since.
// Only replication and the disks determine serviceTime, and no limit of the Queue.
func (q *Queue) RecordCommit(grant *Grant, now time.Time) (queueTime, serviceTime time.Duration) {
	serviceTime = now.Sub(grant.admittedAt)
	q.poolSize.recordCommit(grant, serviceTime, now)
	q.isFast = serviceTime < fastServiceTime
	return grant.queueTime, serviceTime
}

// Release returns the tokens of a proposal that has its outcome, and clears grant.
func (q *Queue) Release(grant *Grant) {
	if grant.flow == nil {
		return
	}
	q.returnTokens(grant)
	if grant.batchNumber == q.latest.number {
		q.latest.countGrant(grant, -1)
	}
	*grant = Grant{}
}

// GetBatchDeadline returns when the latest batch stops delaying the next, or zero if it has finished.
func (q *Queue) GetBatchDeadline() time.Time {
	switch {
	case q.latest.grantCount == 0:
		return time.Time{}
	case q.isFast:
		return q.latest.startedAt.Add(fastInterval)
	case q.latest.nearGrantCount == 0:
		return q.latest.startedAt.Add(PipelinedInterval)
	default:
		return q.latest.startedAt.Add(MaxBatchInterval)
	}
}

// GetDeadline returns when to call Admit again unless Enqueue or Release comes first, or zero if no flow waits.
func (q *Queue) GetDeadline(now time.Time) time.Time {
	if q.waiting.Len() == 0 {
		return time.Time{}
	}
	if deadline := q.GetBatchDeadline(); deadline.After(now) {
		return deadline
	}
	return now.Add(MaxBatchInterval)
}
