package replica

import (
	"time"

	"github.com/churnlog/churnlog/internal/core/data/admission"
	"github.com/churnlog/churnlog/internal/core/data/pacing"
)

// completions gives requests their outcomes, and runs their callbacks when it is safe for those to call the Host.
type completions struct {
	admission *admission.Queue
	latency   *pacing.Meter
	stats     *Stats
	callbacks []func()
}

// deferCallback runs callback at the end of the current or next iteration.
func (c *completions) deferCallback(callback func()) { c.callbacks = append(c.callbacks, callback) }

func (c *completions) runCallbacks() {
	// A callback can defer another, which extends the list.
	for index := 0; index < len(c.callbacks); index++ {
		callback := c.callbacks[index]
		c.callbacks[index] = nil
		callback()
	}
	c.callbacks = c.callbacks[:0]
}

func (c *completions) finishPart(parent *request) {
	if parent.pendingCount--; parent.pendingCount == 0 {
		c.deferCallback(parent.done)
	}
}

func (c *completions) failProposal(proposal *Proposal, leader Leader, err error) {
	c.stats.FailedProposalCount++
	proposal.Leader, proposal.Err = leader, err
	c.admission.Release(&proposal.grant)
	c.finishPart(proposal.request)
	proposal.request = nil
}

func (c *completions) finishCommit(finished *commit, now time.Time) {
	if finished.isPartition {
		if queueTime, serviceTime := c.admission.RecordCommit(&finished.grant, now); !finished.isBackground {
			c.stats.AppendCount++
			c.stats.AppendQueueTime += queueTime
			c.stats.AppendServiceTime += serviceTime
			c.latency.RecordAppend(finished.grant.GetSizeBytes(), serviceTime, now)
		}
	}
	c.admission.Release(&finished.grant)
	c.finishPart(finished.request)
}

// responder ends the requests of one group, with the leader that its replica has observed.
type responder struct {
	completions *completions
	leader      Leader
}

func (r responder) failProposal(proposal *Proposal, err error) {
	r.completions.failProposal(proposal, r.leader, err)
}

func (r responder) finishRead(waiter readWaiter, outcome Read) {
	outcome.GroupID, outcome.Leader = waiter.read.GroupID, r.leader
	outcome.IsProbed = outcome.Err == nil && waiter.round == 0
	*waiter.read = outcome
	r.completions.finishPart(waiter.request)
}
