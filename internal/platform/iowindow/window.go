// Package iowindow bounds the bulk work that a process has at its disk. A commit waits behind
// whatever the device has queued, once for each of its data, inode and flush, and so do the
// commits of other processes. Bulk work therefore waits here instead, in FIFO order.
//
// The window is as small as the demand allows: it grows only while it stays full, so
// it flattens bursts and limits no sustained rate. See journal/disk-scheduling.md.
package iowindow

import (
	"slices"
	"sync"
	"time"
)

const (
	// UnitBytes is the smallest window. Every step but the last of a request is a multiple of it.
	UnitBytes = 256 << 10
	// maxLimitBytes carries 1 GB/s at a latency of 8 ms.
	maxLimitBytes = 32 * UnitBytes

	// After each adjustmentInterval, the window grows by a unit or a quarter if its mean utilization
	// was above growthUtilization. Below shrinkUtilization, it shrinks to what would have been full.
	adjustmentInterval = 100 * time.Millisecond
	growthUtilization  = 0.85
	shrinkUtilization  = 0.5

	// stepTimeout is how long a step counts, so that a hung one does not block the others.
	stepTimeout = 250 * time.Millisecond
)

// Window admits steps of bulk work. It is safe for concurrent use.
type Window struct {
	mutex        sync.Mutex
	limitBytes   int64
	runningBytes int64
	running      []*step // oldest first
	waiting      []*step
	expiry       *time.Timer // runs while steps wait

	intervalStart time.Time
	measuredAt    time.Time
	fullTime      float64 // the integral of the utilization since intervalStart, in nanoseconds
}

type step struct {
	sizeBytes int64
	startTime time.Time
	started   chan struct{} // nil unless it has waited
}

// New returns an empty Window.
func New() *Window {
	now := time.Now()
	return &Window{limitBytes: UnitBytes, intervalStart: now, measuredAt: now}
}

// RunStep waits for its turn and calls run with the part of requestedBytes that fits.
// That is all of them, up to UnitBytes.
func (w *Window) RunStep(requestedBytes int64, run func(grantedBytes int64)) {
	next := &step{sizeBytes: requestedBytes}
	w.mutex.Lock()
	w.waiting = append(w.waiting, next)
	if w.startSteps(); next.startTime.IsZero() {
		next.started = make(chan struct{})
	}
	w.mutex.Unlock()
	if next.started != nil {
		<-next.started
	}
	defer w.finishStep(next)
	run(next.sizeBytes)
}

func (w *Window) finishStep(finished *step) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.measureUtilization(time.Now())
	if index := slices.Index(w.running, finished); index >= 0 {
		w.removeRunningStep(index)
	}
	w.startSteps()
}

func (w *Window) removeRunningStep(index int) {
	w.runningBytes -= w.running[index].sizeBytes
	w.running = slices.Delete(w.running, index, index+1)
}

// startSteps requires the mutex.
func (w *Window) startSteps() {
	now := time.Now()
	w.measureUtilization(now)
	for len(w.running) > 0 && now.Sub(w.running[0].startTime) >= stepTimeout {
		w.removeRunningStep(0)
	}
	for len(w.waiting) > 0 && w.runningBytes < w.limitBytes {
		next := w.waiting[0]
		w.waiting = slices.Delete(w.waiting, 0, 1)
		next.sizeBytes, next.startTime = min(next.sizeBytes, roundUp(w.limitBytes-w.runningBytes)), now
		w.running = append(w.running, next)
		w.runningBytes += next.sizeBytes
		if next.started != nil {
			close(next.started)
		}
	}
	if len(w.waiting) > 0 && w.expiry == nil {
		w.expiry = time.AfterFunc(w.running[0].startTime.Add(stepTimeout).Sub(now), w.handleExpiry)
	}
}

func (w *Window) handleExpiry() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.expiry = nil
	w.startSteps()
}

// measureUtilization must precede every change of runningBytes.
func (w *Window) measureUtilization(now time.Time) {
	w.fullTime += min(float64(w.runningBytes)/float64(w.limitBytes), 1) * float64(now.Sub(w.measuredAt))
	w.measuredAt = now
	elapsed := now.Sub(w.intervalStart)
	if elapsed < adjustmentInterval {
		return
	}
	switch utilization := w.fullTime / float64(elapsed); {
	case utilization > growthUtilization:
		w.limitBytes = min(roundUp(w.limitBytes+w.limitBytes/4), maxLimitBytes)
	case utilization < shrinkUtilization:
		w.limitBytes = max(roundUp(int64(utilization*float64(w.limitBytes))), UnitBytes)
	}
	w.intervalStart, w.fullTime = now, 0
}

func roundUp(sizeBytes int64) int64 { return (sizeBytes + UnitBytes - 1) / UnitBytes * UnitBytes }
