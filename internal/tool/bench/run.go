// Package bench is an open-loop load generator for the Kafka protocol that checks
// every record it writes.
//
// Record n is due n/rate seconds after the start, and all its latencies count from
// then. A stalled broker or a full client buffer therefore appears as latency of
// every record that was due meanwhile, not as fewer samples.
//
// A run passes if every record is acknowledged, and every reader receives exactly
// those records: once each, intact, at the acknowledged partition and offset, in
// each producer's order and with dense offsets. Records of other runs only take
// part in the check of density. Memory depends on the numbers of partitions and
// clients, and grows by about 2 kB per second. With Config.Rereads it also grows by
// one digest per 1,024 records.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
)

const (
	progressInterval = 250 * time.Millisecond
	// pollInterval is how often the run tests whether a phase has ended.
	pollInterval = 10 * time.Millisecond
)

// ErrCheckFailed marks a run that completed with violations. Its Report is valid.
var ErrCheckFailed = errors.New("record check failed")

// Run offers the load that config describes, waits for the last acknowledgements
// and reads, and checks them. If the check fails, it returns the report with an
// error that wraps ErrCheckFailed. After any other error, such as the end of ctx,
// the report is empty.
func Run(ctx context.Context, config Config) (Report, error) {
	r, err := startRun(ctx, &config)
	if err != nil {
		return Report{}, cmp.Or(context.Cause(ctx), err)
	}
	return r.complete(ctx, r.warmUp, r.measure, r.finishAppends, r.finishReads, r.reread)
}

// run takes the sender and the readers through the phases, on the caller's goroutine.
type run struct {
	config   *Config
	workload *workload
	appends  *appendRecorder
	sender   *sender
	readers  *readerSet
	// startOffsets are the end offsets of the partitions before the run.
	startOffsets []int64

	phase            Phase
	lastProgressTime time.Duration
	endTime          time.Duration // of the schedule
	rereadCount      int64
}

func startRun(ctx context.Context, config *Config) (*run, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	if err := prepareTopic(ctx, config); err != nil {
		return nil, err
	}
	startOffsets, err := listOffsets(ctx, config, (*kadm.Client).ListEndOffsets)
	if err != nil {
		return nil, err
	}
	r, err := newRun(config, len(startOffsets))
	if err != nil {
		return nil, err
	}
	r.startOffsets = startOffsets
	if config.Rereads {
		r.appends.blocks = blockIndex{}
	}
	var producers []*kgo.Client
	if err = r.readers.startTailingReaders(ctx, startOffsets); err == nil {
		producers, err = newProducers(config, r.workload.producerCount)
	}
	if err != nil {
		r.readers.close()
		return nil, err
	}
	r.startSender(producers)
	return r, nil
}

// newRun fixes the schedule. The caller starts the sender at once.
func newRun(config *Config, partitionCount int) (*run, error) {
	workload := &workload{
		schedule: schedule{
			recordsPerSecond: int64(config.RecordsPerSecond), warmUp: config.WarmUp,
			burstInterval: config.BurstInterval, burstLength: config.BurstLength,
		},
		// The ID is independent of the seed, so runs with equal seeds can share a topic.
		runID:             rand.Uint64(),
		topics:            newTopicSet(config.ListTopics(), partitionCount/config.TopicCount),
		partitionCount:    partitionCount,
		topicsPerProducer: cmp.Or(config.TopicsPerProducer, config.TopicCount),
		producerCount:     config.ProducerCount,
		violations:        newViolationLog(),
	}
	if err := cmp.Or(workload.restrictToShare(config), workload.setStart(config.StartTime)); err != nil {
		return nil, err
	}
	return &run{
		config:   config,
		workload: workload,
		appends:  newAppendRecorder(workload),
		readers:  newReaderSet(config, workload),
		endTime:  config.WarmUp + cmp.Or(config.Duration, maxDuration),
	}, nil
}

// complete runs steps, and closes the sender and the readers.
func (r *run) complete(ctx context.Context, steps ...func(context.Context) error) (Report, error) {
	defer r.readers.deleteGroups(ctx)
	defer r.readers.close()
	defer r.sender.close()
	for _, step := range steps {
		if err := step(ctx); err != nil {
			return Report{}, cmp.Or(context.Cause(ctx), err)
		}
	}
	report := r.buildReport()
	return report, report.Check.GetError()
}

func (r *run) warmUp(ctx context.Context) error {
	if r.workload.getElapsed() < 0 {
		r.startPhase(PhaseWaiting)
		if err := r.waitUntil(ctx, func() bool { return r.hasEnded() || r.workload.getElapsed() >= 0 }); err != nil {
			return err
		}
	}
	r.startPhase(PhaseWarmUp)
	return r.waitUntil(ctx, func() bool { return r.hasEnded() || r.workload.getElapsed() >= r.config.WarmUp })
}

func (r *run) measure(ctx context.Context) error {
	r.startPhase(PhaseMeasuring)
	if r.config.HasBacklogReader {
		startOffsets, err := r.listOffsets(ctx, (*kadm.Client).ListStartOffsets)
		if err != nil {
			return err
		}
		if err := r.readers.startBacklogReader(startOffsets); err != nil {
			return err
		}
	}
	return r.waitUntil(ctx, r.hasEnded)
}

// hasEnded ends the schedule if Stop is closed, and reports whether it has ended.
func (r *run) hasEnded() bool {
	select {
	case <-r.config.Stop:
		r.endTime = min(r.endTime, r.workload.getElapsed())
		r.sender.setEndTime(r.endTime)
	default:
	}
	return r.workload.getElapsed() >= r.endTime
}

func (r *run) finishAppends(ctx context.Context) error {
	r.startPhase(PhaseChecking)
	err := r.waitForZero(ctx, r.sender.countPendingRecords)
	r.appends.close(r.sender.countDueRecords())
	r.sender.close()
	return err
}

// finishReads reads to the topic's end, since a duplicate may follow the last acknowledged offset.
func (r *run) finishReads(ctx context.Context) error {
	endOffsets, err := r.listOffsets(ctx, (*kadm.Client).ListEndOffsets)
	if err != nil {
		// The measurements remain useful for finding out why the cluster is unavailable.
		r.workload.violations.add(FetchError, 1, "%v", err)
		endOffsets = r.appends.endOffsets
	}
	r.appends.checkEndOffsets(endOffsets)
	err = r.waitForZero(ctx, func() int64 { return r.readers.countUnreadOffsets(endOffsets) })
	r.readers.close()
	for _, recorder := range r.readers.recorders {
		recorder.compareWith(&r.appends.history)
	}
	return err
}

func (r *run) listOffsets(ctx context.Context, query offsetQuery) ([]int64, error) {
	offsets, err := listOffsets(ctx, r.config, query)
	if err == nil && len(offsets) != r.workload.partitionCount {
		return nil, fmt.Errorf("%s: expected %d partitions, actual %d", r.config.DescribeTopics(), r.workload.partitionCount, len(offsets))
	}
	return offsets, err
}

// waitForZero also returns nil when getCount has not decreased for config.Timeout.
// The check then reports what is missing.
func (r *run) waitForZero(ctx context.Context, getCount func() int64) error {
	lowestCount, deadline := int64(math.MaxInt64), time.Duration(0)
	return r.waitUntil(ctx, func() bool {
		now := r.workload.getElapsed()
		if count := getCount(); count < lowestCount {
			lowestCount, deadline = count, now+r.config.Timeout
		}
		return lowestCount == 0 || now >= deadline
	})
}

// waitUntil reports progress while it waits. It fails only if ctx ends.
func (r *run) waitUntil(ctx context.Context, condition func() bool) error {
	for ctx.Err() == nil && !condition() {
		time.Sleep(pollInterval)
		if r.workload.getElapsed() >= r.lastProgressTime+progressInterval {
			r.reportProgress()
		}
	}
	return ctx.Err()
}

func (r *run) startPhase(phase Phase) {
	r.phase = phase
	r.reportProgress()
}

func (r *run) reportProgress() {
	if r.config.OnProgress == nil {
		return
	}
	r.lastProgressTime = r.workload.getElapsed()
	progress := Progress{Phase: r.phase, Elapsed: max(r.lastProgressTime, 0), ViolationCount: r.workload.violations.getCount()}
	r.readers.fillProgress(&progress)
	r.appends.fillProgress(&progress)
	progress.SentCount = r.sender.sentCount.Load()
	r.config.OnProgress(progress)
}

func (r *run) buildReport() Report {
	report := Report{
		Parameters: Parameters{
			StartTime:          r.workload.start.Add(r.config.WarmUp).UTC(),
			Topic:              r.config.Topic,
			Seed:               r.config.Seed,
			ValueBytes:         r.config.ValueBytes,
			ReaderCount:        r.config.ReaderCount,
			HasBacklogReader:   r.config.HasBacklogReader,
			UsesClientDefaults: r.config.UsesClientDefaults,

			TopicCount:    r.config.TopicCount,
			ConsumerCount: r.config.ConsumerCount,
			UsesGroups:    r.config.hasGroups(),
			Options:       r.config.describeOptions(),
		},
		Share:                   r.workload.share,
		ProducerCount:           r.workload.producerCount,
		DurationMillis:          max(r.endTime-r.config.WarmUp, 0).Milliseconds(),
		OfferedRecordsPerSecond: r.workload.recordsPerSecond,
		SendLag:                 r.sender.lags.encode(),
		Check:                   r.workload.violations.buildReport(),
	}
	r.appends.fillReport(&report, r.endTime)
	r.readers.fillReport(&report)
	report.Check.RereadCount = r.rereadCount
	return report
}
