// Package iowindow bounds the bulk work that a process has at its disk. A commit waits behind
// whatever the device has queued, once for each of its data, inode and flush, and so do the
// commits of other processes. Bulk work therefore waits here instead, in FIFO order.
//
// The window is as small as the demand allows: it grows only while it stays full and growth raises its
// rate. A saturated device gives bulk work all its remaining capacity at any size, so a larger window
// would only delay commits. See journal/disk-scheduling.md.
package iowindow

import (
	"slices"
	"sync"
	"time"
)

// stepTimeout is how long a step counts, so that a hung one does not block the others.
const stepTimeout = 250 * time.Millisecond

// commitIdleTime is how long after the last commit reads start to bypass the window.
const commitIdleTime = 100 * time.Millisecond

// Window admits steps of bulk work. It is safe for concurrent use.
type Window struct {
	mutex        sync.Mutex
	limit        limit
	runningBytes int64
	running      []*step // oldest first
	waiting      []*step
	expiry       *time.Timer // runs while steps wait

	runningCommitCount int
	lastCommitEndTime  time.Time

	intervalStart time.Time
	measuredAt    time.Time
	current       sample // since intervalStart
}

type step struct {
	sizeBytes int64
	isCopy    bool // see RunCopyStep
	startTime time.Time
	started   chan struct{} // nil unless it has waited
}

// New returns an empty Window.
func New() *Window {
	now := time.Now()
	return &Window{limit: limit{sizeBytes: UnitBytes}, lastCommitEndTime: now, intervalStart: now, measuredAt: now}
}

// RunStep waits for its turn and calls run with the part of requestedBytes that fits.
// That is all of them, up to UnitBytes.
func (w *Window) RunStep(requestedBytes int64, run func(grantedBytes int64)) {
	w.runStep(&step{sizeBytes: requestedBytes}, run)
}

// RunCopyStep is RunStep for the write of a copy, which gets up to expeditedStepBytes of any window after Expedite. A receiver
// that lacks CPU time leaves its window mostly empty, so that stays small, and each step costs it an interrupt and a wake-up.
func (w *Window) RunCopyStep(requestedBytes int64, run func(grantedBytes int64)) {
	w.runStep(&step{sizeBytes: requestedBytes, isCopy: true}, run)
}

func (w *Window) runStep(next *step, run func(grantedBytes int64)) {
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

// RunReadStep is RunStep, except that it grants all of requestedBytes at once while the process commits
// nothing. The caller must bound its concurrent reads, because the next commit waits behind them.
func (w *Window) RunReadStep(requestedBytes int64, run func(grantedBytes int64)) {
	if w.areCommitsIdle() {
		run(requestedBytes)
		return
	}
	w.RunStep(requestedBytes, run)
}

func (w *Window) areCommitsIdle() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	now := time.Now()
	w.measureUtilization(now) // evaluates the last commits
	return w.runningCommitCount == 0 && now.Sub(w.lastCommitEndTime) >= commitIdleTime && !w.limit.hasSlowCommits(now)
}

// BeginCommit makes further reads wait in the window, until commitIdleTime after the matching EndCommit.
func (w *Window) BeginCommit() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.runningCommitCount++
}

// EndCommit must follow each BeginCommit.
func (w *Window) EndCommit() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.runningCommitCount--
	w.lastCommitEndTime = time.Now()
}

// RecordCommit adds the time that the disk has taken for a commit. It does not block.
func (w *Window) RecordCommit(serviceTime time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.current.commitTime += serviceTime
	w.current.commitCount++
	w.startSteps()
}

// IsCongested reports whether recent commits were much slower than usual.
func (w *Window) IsCongested() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.limit.isCongested(time.Now())
}

// HasSlowCommits reports whether recent commits were slower than usual, as they also are if IsCongested.
func (w *Window) HasSlowCommits() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.limit.hasSlowCommits(time.Now())
}

// Expedite makes a full window grow at its next adjustments, whatever that gains and costs.
func (w *Window) Expedite() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.limit.expeditedUntil = time.Now().Add(expediteTime)
}

func (w *Window) finishStep(finished *step) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.current.finishedBytes += finished.sizeBytes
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
	for len(w.waiting) > 0 && w.runningBytes < w.limit.sizeBytes {
		next := w.waiting[0]
		w.waiting = slices.Delete(w.waiting, 0, 1)
		freeBytes := roundUp(w.limit.sizeBytes - w.runningBytes)
		if next.isCopy && now.Before(w.limit.expeditedUntil) {
			freeBytes = max(freeBytes, expeditedStepBytes)
		}
		next.sizeBytes, next.startTime = min(next.sizeBytes, freeBytes), now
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
	w.current.fullTime += min(float64(w.runningBytes)/float64(w.limit.sizeBytes), 1) * float64(now.Sub(w.measuredAt))
	w.measuredAt, w.current.elapsed = now, now.Sub(w.intervalStart)
	if w.current.elapsed >= adjustmentInterval {
		w.limit.adjustSize(w.current, now)
		w.intervalStart, w.current = now, sample{}
	}
}
