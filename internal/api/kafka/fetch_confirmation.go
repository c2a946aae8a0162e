package kafka

import (
	"github.com/churnlog/churnlog/internal/api/kafka/clientprofile"
	"github.com/churnlog/churnlog/internal/base/stage"
	"github.com/churnlog/churnlog/internal/core/data/replica"
)

// minUrgentFetchBytes is the size of a response from which the connection's next Fetch gets a round trip of its own.
// Such a consumer would fall behind if it waited for a commit, and its bytes cost more than the probes.
const minUrgentFetchBytes = 64 << 10

// confirmPartitions is confirmReads. A long poll that has nothing to read first waits for a change, because
// the frames that replicate the next append can confirm it. Only its response needs the confirmation.
func (f *fetch) confirmPartitions() error {
	c := f.connection
	isLongPoll := f.request.MinBytes > 0 && !f.hasIdleChange() && !f.hasWaited && !f.hasError() && !f.isWaitOver()
	isUrgent := c.previousFetch.recordBytes >= minUrgentFetchBytes
	if !isLongPoll {
		f.startIdleConfirmation(isUrgent)
	}
	err := c.submitReads(&f.readSet, func(index int) replica.Read {
		return replica.Read{IsUrgent: isUrgent, IsLongPoll: isLongPoll, Offset: f.partitions[index].offset}
	})
	if err != nil {
		return err
	}
	isPending := len(f.reads) > 0 && f.reads[0].PendingRound != 0
	if isPending || len(f.reads) == 0 && f.hasDeferredIdlePartitions() {
		f.awaitFirstChange()
	}
	if f.startIdleConfirmation(true); !isPending {
		return nil
	}
	pending := replica.Read{IsUrgent: true, PendingRound: f.reads[0].PendingRound}
	return c.submitReads(&f.readSet, func(int) replica.Read { return pending })
}

// awaitFirstChange waits on partitions that are not confirmed.
func (f *fetch) awaitFirstChange() {
	c := f.connection
	if f.policy == clientprofile.FetchRefreshed {
		f.planRefresh()
	}
	if f.hasError() || !c.reserveLongPoll(f.call) {
		return
	}
	f.call.trace.EndStage(stage.Confirm)
	watch := c.server.core.watchReads(c.writer, f.reads, nil)
	defer watch.stop()
	for !watch.hasChange() && !f.hasIdleChange() && !f.isWaitOver() {
		c.writer.SuspendUntil(f.getDeadline())
	}
	f.call.trace.EndStage(stage.Wait)
	f.hasWaited = true
}
