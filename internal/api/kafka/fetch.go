package kafka

import (
	"slices"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/api/kafka/clientprofile"
	"github.com/churnlog/churnlog/internal/api/kafka/handover"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/base/stage"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/storage/chunkcache"
)

const (
	// A long poll that has fewer than its minimum bytes reads them again at each check.
	// Between checks it pauses for this fraction of its age, so their number is
	// logarithmic in the wait.
	recheckPauseDivisor = 8
	minRecheckPause     = time.Millisecond
	// readCommitted is the isolation level that hides open and aborted transactions.
	readCommitted = 1
)

// fetch is a Fetch request in progress.
type fetch struct {
	readSet
	connection *connection
	call       *call
	request    *kmsg.FetchRequest
	startTime  time.Time
	policy     clientprofile.FetchPolicy
	// session may be nil. Otherwise targets has only its active partitions.
	session    *fetchSession
	zone       *zoneFetch // nil without a rack
	throttle   fetchThrottle
	hasWaited  bool
	partitions []fetchedPartition // parallel to targets
	// mayDelayMove builds these sets when it first needs them.
	isTopicRequested map[topicKey]bool
	isGroupRequested map[identity.GroupID]bool

	// The result of the last readRecords.
	records     recordBuffer
	recordBytes int
	// hasMoreRecords means that a limit excluded records from the response.
	hasMoreRecords bool
	// needsFiles means that a read on the loop did not find its records in memory.
	needsFiles bool
	// hasMiss means that a partition has a miss.
	hasMiss bool
}

type fetchedPartition struct {
	offset   int64
	maxBytes int
	offsets  partition.Offsets
	batches  []byte // in fetch.records
	// aborted has the aborted transactions of batches, for read_committed.
	aborted []partition.AbortedRange
	// isSourceExhausted means that this node lacks the records from batches to fetch.getLimit.
	isSourceExhausted bool
	// miss is set if the records at offset are being loaded from remote storage. watchedMiss is the last that wakes the request.
	miss, watchedMiss *chunkcache.Miss
}

// fetchPool saves allocating about 300 bytes for each partition of each request.
var fetchPool = sync.Pool{New: func() any { return new(fetch) }}

// release ends the use of f.
func (f *fetch) release() {
	f.records.release()
	set := readSet{targets: emptySlice(f.targets), sources: emptySlice(f.sources), reads: emptySlice(f.reads)}
	*f = fetch{readSet: set, partitions: emptySlice(f.partitions)}
	fetchPool.Put(f)
}

// emptySlice keeps the capacity of elements, but no pointer in them.
func emptySlice[Element any](elements []Element) []Element {
	return slices.Delete(elements, 0, len(elements))
}

func (c *connection) serveFetch(current *call, request *kmsg.FetchRequest) (err error) {
	f := fetchPool.Get().(*fetch)
	f.connection, f.call, f.request, f.startTime = c, current, request, time.Now()
	f.policy = c.handover.GetProfile().SelectFetchPolicy(request.Version)
	c.handover.Poller.StartPoll(f.startTime)
	if f.policy != clientprofile.FetchForwarded {
		c.handover.DelayExit(f.startTime.Add(handover.IdleTime))
	} else {
		c.handover.Poller.RecordForwarding()
	}
	if refusal := c.updateFetchSession(current, request); refusal != nil {
		return c.output.WriteResponse(current.header, &kmsg.FetchResponse{Version: request.Version, ErrorCode: refusal.Code})
	}
	f.session = c.fetchSession
	f.awaitBacklogPause()
	f.awaitTailDelay(c.server.counters.fetchDelay.StartFetch())
	defer c.server.counters.fetchDelay.EndFetch()
	current.trace.EndStage(stage.Pacing)
	f.listPartitions()
	c.resolveTargets(c.writer, current, f.targets)
	f.awaitThrottle()
	if f.zone = newZoneFetch(f); f.zone != nil {
		if err := f.zone.redirectToFollowers(); err != nil {
			return err
		}
	}

	if err := f.collectRecords(); err != nil {
		f.records.release()
		return err // the replicas may still use f.reads
	}
	defer f.release()
	if f.isDismissed() {
		return errDismissed
	}
	for index := range f.targets {
		if f.zone == nil || f.sources[index].preferredReplica == 0 {
			c.disconnectAfterRefusal(f.targets[index].groupID, f.targets[index].errorCode)
		}
	}
	if f.zone != nil {
		f.zone.countBytes()
	}
	f.recordHintlessClient()
	f.chargeBacklogBytes()
	f.chargeQuota()
	f.traceOutcome()
	c.server.counters.fetchedBytes.Add(uint64(f.recordBytes))
	c.abandonment.tcp.PrepareResponse(time.Since(f.startTime))
	c.writer.Process(f.recordBytes+f.countResponsePartitions()*maxFetchPartitionBytes, func() { err = f.writeResponse() })
	f.recordShare()
	f.finishSessionRequest()
	return err
}

func (f *fetch) listPartitions() {
	if f.session != nil {
		f.listSessionPartitions()
		return
	}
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
		if err := f.readConfirmedRecords(); err != nil || f.isComplete() || !f.connection.reserveLongPoll(f.call) {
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
			t.errorCode = f.sources[index].refuseOffset(f.sources[index].leader)
		}
	}
	return hasAdvanced
}

func (f *fetch) isCommittedOnly() bool { return f.request.IsolationLevel == readCommitted }

// getLimit returns the end of the records that the client may read.
func (f *fetch) getLimit(offsets partition.Offsets) int64 {
	return offsets.GetLimit(f.isCommittedOnly())
}

func (f *fetch) isComplete() bool {
	return f.recordBytes >= int(f.request.MinBytes) || f.hasMoreRecords || len(f.targets) == 0 && !f.hasIdlePartitions ||
		f.hasError() || f.isForwardingComplete() || f.isWaitOver()
}

func (f *fetch) isWaitOver() bool {
	c := f.connection
	return c.readContext.Err() != nil || c.mustEndLongPoll() || c.handover.Poller.IsFollowed() || f.isDismissed() ||
		time.Until(f.getDeadline()) <= 0
}

// reserveLongPoll moves the call's memory to the pool for long polls, and reports
// whether that pool had the capacity.
func (c *connection) reserveLongPoll(waiting *call) bool {
	pool := c.server.longPollMemory
	if waiting.memory.IsFrom(pool) {
		return true
	}
	memory, ok := pool.TryReserve(c.closeContext, waiting.memory.GetSizeBytes())
	if ok {
		waiting.memory.Release()
		waiting.memory = memory
	}
	return ok
}

// pollRecords waits until the response is complete, or until something other than a
// local append happens to a partition, such as a leader change or a seal.
//
// New records need no new confirmation: they are committed, and the first confirmation
// covers all that was acknowledged before the request.
func (f *fetch) pollRecords() (needsConfirmation bool, err error) {
	c := f.connection
	reads := f.reads
	if f.zone != nil {
		reads = f.zone.listWatchedReads()
	}
	watch := c.server.core.watchReads(c.writer, reads, f.forwardedReads)
	defer watch.stop()
	for {
		f.records.release() // a waiting request holds no response memory
		if f.recordBytes > 0 {
			pause := max(time.Since(f.startTime)/recheckPauseDivisor, minRecheckPause)
			c.sleepUntil(sched.GetEarlier(time.Now().Add(pause), f.getDeadline()))
		}
		for f.watchLoads(); !watch.hasChange() && !f.hasIdleChange() && !f.isWaitOver() && !f.hasFinishedLoad(); {
			c.writer.SuspendUntil(f.getDeadline())
		}
		f.call.trace.EndStage(stage.Wait)
		hasLocalChange := watch.takeLocalChange() // first, so that a later append sets it again
		hasActivated, areConfirmed := f.activateChangedPartitions()
		if !areConfirmed {
			return true, nil
		}
		hasAdvanced := f.refreshOffsets()
		if watch.needsConfirmation() || (hasLocalChange && !hasAdvanced) || f.hasForwardedMiss() {
			return true, nil
		}
		if err := f.readRecords(); err != nil || f.isComplete() {
			return false, err
		}
		if hasActivated { // watch lacks those partitions
			return true, nil
		}
	}
}
