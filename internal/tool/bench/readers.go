package bench

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/twmb/franz-go/pkg/kgo"
)

// readerSet runs the readers, each of whose consumers has its own client and goroutine.
type readerSet struct {
	config            *Config
	workload          *workload
	includesPartition func(partition int) bool
	timeline          *timeline
	recorders         []*readRecorder
	groupNames        []string
	cancels           []context.CancelFunc
	running           sync.WaitGroup
}

func newReaderSet(config *Config, workload *workload) *readerSet {
	return &readerSet{config: config, workload: workload, includesPartition: workload.includesPartition, timeline: newTimeline()}
}

func (s *readerSet) startTailingReaders(ctx context.Context, startOffsets []int64) (err error) {
	for index := 0; index < s.config.ReaderCount && err == nil; index++ {
		recorder := s.addRecorder(fmt.Sprintf("reader %d", index), startOffsets, false)
		recorder.timeline = s.timeline
		if s.config.hasGroups() {
			err = s.startGroups(ctx, recorder)
		} else {
			err = s.startReader(recorder, s.config.ConsumerCount, kgo.NoResetOffset())
		}
	}
	return err
}

func (s *readerSet) startBacklogReader(startOffsets []int64) error {
	return s.startReader(s.addRecorder("backlog reader", startOffsets, true), 1, kgo.NewOffset().AtStart())
}

func (s *readerSet) addRecorder(name string, startOffsets []int64, readsBacklog bool) *readRecorder {
	recorder := newReadRecorder(s.workload, name, startOffsets, readsBacklog)
	s.recorders = append(s.recorders, recorder)
	return recorder
}

// startReader reads from the cursors of recorder, with consumers that each have consecutive partitions,
// and so as few topics as possible. After OFFSET_OUT_OF_RANGE they continue at resetOffset.
func (s *readerSet) startReader(recorder *readRecorder, consumerCount int, resetOffset kgo.Offset) error {
	var numbers []int
	for number := range recorder.cursors {
		if s.includesPartition(number) {
			numbers = append(numbers, number)
		}
	}
	consumerCount = min(consumerCount, len(numbers))
	assignments := make([]map[string]map[int32]kgo.Offset, consumerCount)
	for index := range assignments {
		assignments[index] = map[string]map[int32]kgo.Offset{}
	}
	for index, number := range numbers {
		topic, partitionIndex := s.workload.topics.getPartition(number)
		offsets := assignments[index*consumerCount/len(numbers)]
		if offsets[topic] == nil {
			offsets[topic] = map[int32]kgo.Offset{}
		}
		offsets[topic][partitionIndex] = kgo.NewOffset().At(recorder.cursors[number].nextOffset)
	}
	for _, offsets := range assignments {
		if err := s.startConsumer(recorder, kgo.ConsumePartitions(offsets), kgo.ConsumeResetOffset(resetOffset)); err != nil {
			return err
		}
	}
	return nil
}

func (s *readerSet) startConsumer(recorder *readRecorder, options ...kgo.Opt) error {
	if racks := s.config.Racks; len(racks) > 0 {
		options = append(options, kgo.Rack(racks[len(s.cancels)%len(racks)]))
	}
	client, err := newClient(s.config, options...)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	s.cancels = append(s.cancels, cancel)
	s.running.Go(func() {
		defer client.CloseAllowingRebalance()
		for fetches := client.PollFetches(ctx); ctx.Err() == nil; fetches = client.PollFetches(ctx) {
			recorder.addFetches(fetches, s.workload.getElapsed())
			client.AllowRebalance()
		}
	})
	return nil
}

func (s *readerSet) countUnreadOffsets(endOffsets []int64) int64 {
	var count int64
	for _, recorder := range s.recorders {
		count += recorder.countUnreadOffsets(endOffsets, s.includesPartition)
	}
	return count
}

func (s *readerSet) fillProgress(progress *Progress) {
	var counts []int64
	for _, recorder := range s.recorders {
		if !recorder.readsBacklog {
			counts = append(counts, recorder.countRecords())
		}
	}
	if len(counts) > 0 {
		progress.ReadCount = slices.Min(counts)
	}
}

// close is idempotent. Afterwards the recorders do not change.
func (s *readerSet) close() {
	for _, cancel := range s.cancels {
		cancel()
	}
	s.running.Wait()
}

// fillReport is called after close.
func (s *readerSet) fillReport(report *Report) {
	latencies := newHistogram()
	for _, recorder := range s.recorders {
		report.Check.ReadCount += recorder.history.recordCount
		report.Check.ForeignReadCount += recorder.foreignCount
		report.Check.RepeatedReadCount += recorder.repeatedCount
		if !recorder.readsBacklog {
			latencies.addHistogram(recorder.latencies)
		}
	}
	report.AppendToReaderLatency = latencies.encode()
	report.ReaderTimeline = s.timeline.finish()
}
