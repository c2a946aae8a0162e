package bench

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"golang.org/x/sys/unix"
)

const (
	// minSleep bounds the sender's wake-ups per second, and so its CPU time at high rates.
	minSleep = 100 * time.Microsecond
	// maxSleep bounds how late the sender notices the end of the run at low rates.
	maxSleep = 10 * time.Millisecond
)

// sender hands each record to its producer when it is due. It never waits for an
// acknowledgement and never skips a record: after a delay it catches up.
type sender struct {
	workload  *workload
	generator *generator
	recorder  *appendRecorder
	producers []*kgo.Client

	endSequence atomic.Int64 // exclusive
	sentCount   atomic.Int64
	hasFinished atomic.Bool
	lags        histogram // owned by sendRecords until close returns

	cancel  context.CancelFunc
	running sync.WaitGroup
}

// startSender gives the sender the ownership of producers.
func (r *run) startSender(producers []*kgo.Client) {
	ctx, cancel := context.WithCancel(context.Background())
	s := &sender{
		workload:  r.workload,
		generator: newGenerator(r.workload.runID, r.config.Seed, r.config.ValueBytes),
		recorder:  r.appends,
		producers: producers,
		lags:      newHistogram(),
		cancel:    cancel,
	}
	s.generator.isKeyExcluded, s.generator.selectTopic = r.workload.isKeyExcluded, r.workload.selectTopic
	s.generator.compressibleBytes = r.config.ValueBytes * r.config.CompressiblePercent / 100
	s.setEndTime(r.endTime)
	s.running.Go(func() { s.sendRecords(ctx) })
	r.sender = s
}

func (s *sender) sendRecords(ctx context.Context) {
	defer s.hasFinished.Store(true)
	handleOutcome := func(record *kgo.Record, err error) {
		record.Partition = s.workload.topics.getNumber(record.Topic, record.Partition)
		s.recorder.addOutcome(record, err, s.workload.getElapsed())
		s.generator.recycleRecord(record)
	}
	for sequence := int64(0); sequence < s.endSequence.Load() && ctx.Err() == nil; {
		dueTime := s.workload.getDueTime(sequence)
		if s.workload.getElapsed() < dueTime {
			s.sleepUntil(dueTime)
			continue
		}
		s.producers[s.workload.getProducerIndex(sequence)].Produce(ctx, s.generator.buildRecord(sequence), handleOutcome)
		if s.workload.isMeasured(sequence) {
			s.lags.addSample(s.workload.getElapsed() - dueTime)
		}
		sequence = s.sentCount.Add(1)
	}
}

// sleepUntil may return early. It blocks in select(2), because time.Sleep in an
// idle process rounds up to a millisecond, which would count as latency.
func (s *sender) sleepUntil(dueTime time.Duration) {
	// The goroutines that Produce has just started would otherwise queue behind the blocked thread.
	runtime.Gosched()
	if delay := dueTime - s.workload.getElapsed(); delay > 0 {
		timeout := unix.NsecToTimeval(min(max(delay, minSleep), maxSleep).Nanoseconds())
		_, _ = unix.Select(0, nil, nil, nil, &timeout) // fails only with EINTR
	}
}

// setEndTime limits the run to the records that are due before endTime.
func (s *sender) setEndTime(endTime time.Duration) {
	s.endSequence.Store(s.workload.countDueBefore(endTime))
}

// countDueRecords includes records that were sent while setEndTime was running.
func (s *sender) countDueRecords() int64 { return max(s.endSequence.Load(), s.sentCount.Load()) }

// countPendingRecords returns 0 only when every record was sent and has an outcome.
func (s *sender) countPendingRecords() int64 {
	hasFinished := s.hasFinished.Load()
	count := s.countDueRecords() - s.recorder.countOutcomes()
	if !hasFinished {
		return max(count, 1)
	}
	return count
}

// close abandons the pending records. It is idempotent.
func (s *sender) close() {
	s.cancel()
	s.running.Wait()
	closeProducers(s.producers)
	s.producers = nil
}
