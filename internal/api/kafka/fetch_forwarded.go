package kafka

import (
	"math/rand/v2"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/churnlog/churnlog/internal/api/kafka/clientprofile"
	"github.com/churnlog/churnlog/internal/api/kafka/wire"
	"github.com/churnlog/churnlog/internal/base/stage"
	"github.com/churnlog/churnlog/internal/core/service/forward"
)

// readConfirmedRecords reads each partition on this node if it leads, or else as the policy says.
func (f *fetch) readConfirmedRecords() error {
	confirm := f.confirmAllPartitions
	if f.zone != nil {
		confirm = f.zone.confirmAllPartitions
	}
	if err := confirm(); err != nil {
		return err
	}
	f.call.trace.EndStage(stage.Confirm)
	switch f.policy {
	case clientprofile.FetchRefreshed:
		f.planRefresh()
	case clientprofile.FetchRefused:
		f.unconfirmedIndexes = nil
	case clientprofile.FetchForwarded, clientprofile.FetchRedirected:
	}
	if f.zone != nil {
		f.unconfirmedIndexes = append(f.unconfirmedIndexes, f.zone.laggingIndexes...)
	}
	if len(f.unconfirmedIndexes) > 0 {
		memory, err := f.forwardWithinMemory()
		f.call.trace.EndStage(stage.Forward)
		defer memory.Release()
		defer f.dropForwardedBatches()
		if err != nil {
			return err
		}
	}
	f.refreshOffsets()
	return f.readRecords()
}

// forwardWithinMemory forwards the unconfirmed reads, and returns the reservation of their batches. If
// leaders withhold batches for their size, it repeats the reads with the memory for a random one of those.
func (f *fetch) forwardWithinMemory() (wire.Reservation, error) {
	c := f.connection
	memory, err := c.server.forwardedMemory.Reserve(c.closeContext, c.writer, forward.MaxReadBytes)
	if err == nil {
		err = c.forwardReads(&f.readSet, f.buildQuery)
	}
	var withheldCount, largeIndex, largeBytes int
	for readIndex, read := range f.forwardedReads {
		if read.WithheldBytes > 0 {
			if withheldCount++; rand.IntN(withheldCount) == 0 {
				largeIndex, largeBytes = f.unconfirmedIndexes[readIndex], read.WithheldBytes
			}
		}
	}
	if err != nil || withheldCount == 0 {
		return memory, err
	}
	f.dropForwardedBatches()
	memory.Release() // waiting while holding it could deadlock
	if memory, err = c.server.forwardedMemory.Reserve(c.closeContext, c.writer, forward.MaxReadBytes+largeBytes); err != nil {
		return memory, err
	}
	for _, index := range f.unconfirmedIndexes {
		f.targets[index].errorCode = kerr.NotLeaderForPartition.Code
	}
	return memory, c.forwardReads(&f.readSet, func(index int) forward.Query {
		query := f.buildQuery(index)
		if index == largeIndex {
			query.ReservedBytes = largeBytes
		}
		return query
	})
}

// buildQuery asks for no records after a wait, which makes the client send a new request. It
// may have moved meanwhile, and would then get the records from both nodes.
func (f *fetch) buildQuery(index int) forward.Query {
	fetched := &f.partitions[index]
	if f.hasWaited {
		return forward.Query{Offset: fetched.offset}
	}
	return forward.Query{Offset: fetched.offset, MaxBytes: max(min(fetched.maxBytes, int(f.request.MaxBytes)), 1), IsCommittedOnly: f.isCommittedOnly()}
}

// dropForwardedBatches frees what readRecords has copied. No later call needs it,
// because a response with such records is complete.
func (f *fetch) dropForwardedBatches() {
	for index := range f.forwardedReads {
		f.forwardedReads[index].Batches = nil
	}
}

// isForwardingComplete reports whether a forwarded partition has records or a redirection.
func (f *fetch) isForwardingComplete() bool {
	for readIndex := range f.forwardedReads {
		read, index := &f.forwardedReads[readIndex], f.unconfirmedIndexes[readIndex]
		if read.Offset < f.getLimit(read.Offsets) && f.partitions[index].miss == nil || f.policy == clientprofile.FetchRedirected && !f.sources[index].isInZone {
			return true
		}
	}
	return false
}

// isDismissed reports whether the connection closes instead of answering. kafkajs refreshes
// its metadata without a backoff only if the close interrupts a request. The close would
// also lose the responses to pipelined Produce requests, so a producer is exempt.
func (f *fetch) isDismissed() bool {
	c := f.connection
	return len(f.forwardedReads) > 0 && f.policy == clientprofile.FetchForwarded &&
		c.server.listenContext.Err() != nil && !c.handover.Producer.IsForwarded()
}
