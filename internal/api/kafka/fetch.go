package kafka

import (
	"context"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/platform/wakeup"
)

const (
	minFetchTopicIDVersion = 13
	// A long poll that has fewer than its minimum bytes reads them again at each check.
	// Between checks it pauses for this fraction of its age, so their number is
	// logarithmic in the wait.
	recheckPauseDivisor = 8
	minRecheckPause     = time.Millisecond
)

// fetch is a Fetch request in progress.
type fetch struct {
	readSet
	connection *connection
	call       *call
	request    *kmsg.FetchRequest
	startTime  time.Time
	policy     fetchPolicy
	hasWaited  bool
	partitions []fetchedPartition // parallel to targets

	// The result of the last readRecords.
	records     recordBuffer
	recordBytes int
	// hasMoreRecords means that a limit excluded records from the response.
	hasMoreRecords bool
}

type fetchedPartition struct {
	offset   int64
	maxBytes int
	offsets  partition.Offsets
	batches  []byte // in fetch.records
	// isSourceExhausted means that this node lacks the records from batches to offsets.End.
	isSourceExhausted bool
}

func (c *connection) serveFetch(current *call, request *kmsg.FetchRequest) error {
	f := &fetch{connection: c, call: current, request: request, startTime: time.Now()}
	f.policy = c.handover.selectFetchPolicy(request.Version)
	if f.policy != fetchForwarded {
		c.delayExitUntil(f.startTime.Add(clientIdleTime))
	}
	if request.SessionEpoch > 0 { // an incremental fetch, although no response opens a session
		response := &kmsg.FetchResponse{Version: request.Version, ErrorCode: kerr.FetchSessionIDNotFound.Code}
		return c.output.writeResponse(current.header, response)
	}
	f.awaitBacklogPause()
	f.listPartitions()
	c.resolveTargets(f.targets)

	defer f.records.release()
	if err := f.collectRecords(); err != nil {
		return err
	}
	if f.isDismissed() {
		return errDismissed
	}
	for index := range f.targets {
		c.disconnectAfterRefusal(f.targets[index].errorCode)
	}
	f.chargeBacklogBytes()
	c.server.counters.fetchedBytes.Add(uint64(f.recordBytes))
	return f.writeResponse()
}

func (f *fetch) listPartitions() {
	partitionCount := 0
	for _, topic := range f.request.Topics {
		partitionCount += len(topic.Partitions)
	}
	f.targets = make([]target, 0, partitionCount)
	f.sources = make([]readSource, 0, partitionCount)
	f.partitions = make([]fetchedPartition, 0, partitionCount)
	for _, topic := range f.request.Topics {
		for _, requested := range topic.Partitions {
			f.addPartition(topicKey{name: topic.Topic, id: topic.TopicID}, requested.Partition, requested.CurrentLeaderEpoch)
			f.partitions = append(f.partitions, fetchedPartition{
				offset:   requested.FetchOffset,
				maxBytes: int(requested.PartitionMaxBytes),
				offsets:  partition.Offsets{Start: noValue, End: noValue},
			})
		}
	}
}

// collectRecords returns when the response is complete or its wait is over.
func (f *fetch) collectRecords() error {
	for {
		if err := f.readConfirmedRecords(); err != nil || f.isComplete() || !f.connection.server.reserveLongPoll(f.call) {
			return err
		}
		if needsConfirmation, err := f.pollRecords(); err != nil || !needsConfirmation {
			return err
		}
		f.hasWaited = true
	}
}

// refreshOffsets loads the offsets of each partition and reports whether any end moved.
func (f *fetch) refreshOffsets() (hasAdvanced bool) {
	for index := range f.partitions {
		t, fetched := &f.targets[index], &f.partitions[index]
		if t.errorCode != 0 {
			continue
		}
		offsets := f.sources[index].getOffsets()
		hasAdvanced = hasAdvanced || offsets.End != fetched.offsets.End
		fetched.offsets = offsets
		if fetched.offset < offsets.Start || fetched.offset > offsets.End {
			t.errorCode = kerr.OffsetOutOfRange.Code
		}
	}
	return hasAdvanced
}

func (f *fetch) isComplete() bool {
	return f.recordBytes >= int(f.request.MinBytes) || f.hasMoreRecords || len(f.targets) == 0 ||
		f.hasError() || !time.Now().Before(f.getDeadline()) || f.connection.readContext.Err() != nil ||
		f.connection.mustEndLongPoll() || f.connection.handover.isFetchFollowed.Load() || f.isForwardingComplete() || f.isDismissed()
}

// reserveLongPoll moves the call's memory to the pool for long polls, and reports
// whether that pool had the capacity.
func (s *Server) reserveLongPoll(waiting *call) bool {
	pool := s.longPollMemory
	if waiting.memory.pool == pool {
		return true
	}
	memory, ok := pool.tryReserve(waiting.memory.sizeBytes)
	if ok {
		waiting.memory.release()
		waiting.memory = memory
	}
	return ok
}

// pollRecords waits until the response is complete, or until something other than an
// local append happens to a partition, such as a leader change or a seal.
//
// New records need no new confirmation: they are committed, and the first confirmation
// covers all that was acknowledged before the request.
func (f *fetch) pollRecords() (needsConfirmation bool, err error) {
	c, config := f.connection, &f.connection.server.config
	// Watch and Stop are posted in this order, so the watch is stopped even if the
	// connection closes before Await returns it.
	var started *replica.Watch
	var forwarded forwardedWatch
	defer config.Loop.Post(func() {
		started.Stop()
		forwarded.stop()
	})
	watch, err := sched.Await(c.closeContext, config.Loop, func(done func(*replica.Watch, error)) {
		c.longPollSignal.Clear() // the previous request's watch has stopped by now
		started = config.Replicas.Watch(f.reads, c.longPollSignal.Notify)
		forwarded.start(config.Router, f.forwardedReads, c.longPollSignal)
		done(started, nil)
	})
	if err != nil {
		return false, err
	}

	ctx, cancel := context.WithDeadline(c.readContext, f.getDeadline())
	defer cancel()
	for !f.isComplete() {
		f.records.release() // a waiting request holds no response memory
		if f.recordBytes > 0 {
			wakeup.Sleep(ctx, max(time.Since(f.startTime)/recheckPauseDivisor, minRecheckPause))
		}
		c.longPollSignal.Wait(ctx)
		hasAdvanced := f.refreshOffsets()
		if watch.HasLostLeadership() || forwarded.hasChanged.Load() || (!hasAdvanced && ctx.Err() == nil) {
			return true, nil
		}
		if err := f.readRecords(); err != nil {
			return false, err
		}
	}
	return false, nil
}
