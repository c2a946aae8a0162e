//go:build linux

package main

import (
	"fmt"
	"runtime"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"golang.org/x/sys/unix"
)

// unlimitedRate makes a writer issue full group commits back to back.
const unlimitedRate = 0

func formatRate(rate int) string {
	if rate == unlimitedRate {
		return "unlimited"
	}
	return fmt.Sprintf("%d/s", rate)
}

// writer appends to the store of one node.
type writer struct {
	store     store
	workload  *workload
	latencies *hdrhistogram.Histogram // one sample per record, in microseconds
}

// measureAppends runs writerCount nodes on one disk. Throughput at unlimitedRate,
// and CPU time at every rate, include the deferred writes and syncs.
func measureAppends(settings options, candidate layout, writerCount, rate int, seed uint64) []measurement {
	writers := make([]writer, writerCount)
	for index := range writers {
		writers[index] = writer{
			store:     candidate.open(createStoreDirectory(settings, index)),
			workload:  newWorkload(seed, index),
			latencies: newHistogram(),
		}
	}
	runtime.GC()
	cost := measureCost(func() {
		var running sync.WaitGroup
		for _, current := range writers {
			running.Go(func() { current.appendRecords(rate, settings.appendDuration) })
		}
		running.Wait()
	})

	latencies := newHistogram()
	for _, current := range writers {
		latencies.Merge(current.latencies)
		current.store.close()
	}
	deleteStores(settings)
	recordCount := float64(latencies.TotalCount())
	if rate != unlimitedRate {
		cost.elapsed = settings.appendDuration
	}
	return []measurement{
		{"1,000 records/s", recordCount / cost.elapsed.Seconds() / 1000},
		{"p50 ms", float64(latencies.ValueAtPercentile(50)) / 1000},
		{"p99 ms", float64(latencies.ValueAtPercentile(99)) / 1000},
		{"p99.9 ms", float64(latencies.ValueAtPercentile(99.9)) / 1000},
		{"CPU µs/record", float64(cost.cpuTime.Microseconds()) / recordCount},
	}
}

func newHistogram() *hdrhistogram.Histogram { return hdrhistogram.New(1, time.Hour.Microseconds(), 3) }

func (w writer) appendRecords(rate int, duration time.Duration) {
	if rate == unlimitedRate {
		w.appendBackToBack(duration)
	} else {
		w.appendOpenLoop(time.Second/time.Duration(rate), duration)
	}
	w.store.finishWrites()
}

func (w writer) appendBackToBack(duration time.Duration) {
	for start := time.Now(); time.Since(start) < duration; {
		commitStart := time.Now()
		w.store.commit(w.workload.takeBatch(maxCommitRecords))
		mustSucceed(w.latencies.RecordValues(time.Since(commitStart).Microseconds(), maxCommitRecords))
	}
}

// appendOpenLoop commits whatever is due, and measures from each record's due time.
func (w writer) appendOpenLoop(interval, duration time.Duration) {
	var nextDue time.Duration
	for start := time.Now(); time.Since(start) < duration; {
		lag := time.Since(start) - nextDue
		if lag < 0 {
			// time.Sleep rounds up to a millisecond. After EINTR the loop sleeps again.
			delay := unix.NsecToTimespec(int64(-lag))
			_ = unix.Nanosleep(&delay, nil)
			continue
		}
		recordCount := min(int(lag/interval)+1, maxCommitRecords)
		w.store.commit(w.workload.takeBatch(recordCount))
		elapsed := time.Since(start)
		for range recordCount {
			mustSucceed(w.latencies.RecordValue((elapsed - nextDue).Microseconds()))
			nextDue += interval
		}
	}
}
