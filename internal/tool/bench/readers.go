package bench

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/twmb/franz-go/pkg/kgo"
)

// readerSet runs the readers, each with its own client and goroutine.
type readerSet struct {
	config            *Config
	workload          *workload
	includesPartition func(partition int) bool
	timeline          *timeline
	recorders         []*readRecorder
	cancels           []context.CancelFunc
	running           sync.WaitGroup
}

func newReaderSet(config *Config, workload *workload) *readerSet {
	return &readerSet{config: config, workload: workload, includesPartition: workload.share.includesPartition, timeline: newTimeline()}
}

func (s *readerSet) startTailingReaders(startOffsets []int64) error {
	for index := range s.config.ReaderCount {
		recorder := newReadRecorder(s.workload, fmt.Sprintf("reader %d", index), startOffsets, false)
		recorder.timeline = s.timeline
		if err := s.startReader(recorder, kgo.NoResetOffset()); err != nil {
			return err
		}
	}
	return nil
}

func (s *readerSet) startBacklogReader(startOffsets []int64) error {
	return s.startReader(newReadRecorder(s.workload, "backlog reader", startOffsets, true), kgo.NewOffset().AtStart())
}

// startReader reads from the cursors of recorder. After OFFSET_OUT_OF_RANGE it continues at resetOffset.
func (s *readerSet) startReader(recorder *readRecorder, resetOffset kgo.Offset) error {
	offsets := make(map[int32]kgo.Offset, len(recorder.cursors))
	for partition, position := range recorder.cursors {
		if s.includesPartition(partition) {
			offsets[int32(partition)] = kgo.NewOffset().At(position.nextOffset)
		}
	}
	client, err := newClient(s.config,
		kgo.ConsumePartitions(map[string]map[int32]kgo.Offset{s.config.Topic: offsets}),
		kgo.ConsumeResetOffset(resetOffset))
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	s.recorders, s.cancels = append(s.recorders, recorder), append(s.cancels, cancel)
	s.running.Go(func() {
		defer client.Close()
		for fetches := client.PollFetches(ctx); ctx.Err() == nil; fetches = client.PollFetches(ctx) {
			recorder.addFetches(fetches, s.workload.getElapsed())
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
		if !recorder.readsBacklog {
			latencies.addHistogram(recorder.latencies)
		}
	}
	report.AppendToReaderLatency = latencies.encode()
	report.ReaderTimeline = s.timeline.finish()
}
