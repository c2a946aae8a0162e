package eventloop

import (
	"context"
	"runtime"
	"runtime/pprof"
	"sync/atomic"
	"time"
)

// maxJoinSpinTime is how long Fork waits for the last parts without releasing its processor. A part
// takes about 100 µs, and a wake-up on a busy virtual machine often longer.
const maxJoinSpinTime = time.Millisecond

var forkLabels = pprof.WithLabels(context.Background(), pprof.Labels("queue", "fork"))

// forkJob is one call of Fork. Whoever is free takes its next part, so a helper that starts late delays nothing.
type forkJob struct {
	runPart   func(index int)
	partCount int32
	nextIndex atomic.Int32
	// unfinishedCount includes the parts that have not started. finished is closed when it reaches 0.
	unfinishedCount atomic.Int32
	finished        chan struct{}
}

func (j *forkJob) runParts() {
	for j.nextIndex.Load() < j.partCount {
		if index := j.nextIndex.Add(1) - 1; index < j.partCount {
			if j.runPart(int(index)); j.unfinishedCount.Add(-1) == 0 {
				close(j.finished)
			}
		}
	}
}

func (j *forkJob) awaitParts() {
	for deadline := time.Now().Add(maxJoinSpinTime); j.unfinishedCount.Load() > 0; {
		if time.Now().After(deadline) {
			<-j.finished
		}
	}
}

// forkState spreads the parts of the main loop over the cores. Idle processors get goroutines. If there
// is none, the workers occupy them all, and take parts between two of their tasks.
type forkState struct {
	// maxHelperCount is 0 while the main loop must not fork.
	maxHelperCount atomic.Int32
	job            atomic.Pointer[forkJob] // or nil
	// pendingHelperCount counts the goroutines that have not started.
	pendingHelperCount atomic.Int32
}

func (f *forkState) help() {
	if job := f.job.Load(); job != nil {
		job.runParts()
	}
}

func (f *forkState) runHelper() {
	f.pendingHelperCount.Add(-1)
	pprof.SetGoroutineLabels(forkLabels)
	f.help()
}

// CanFork implements sched.Forker. It holds while a Pool of l has active workers.
func (l *Loop) CanFork() bool { return l.fork.maxHelperCount.Load() > 0 }

// Fork implements sched.Forker.
func (l *Loop) Fork(partCount int, runPart func(index int)) {
	f, job := &l.fork, &forkJob{runPart: runPart, partCount: int32(partCount), finished: make(chan struct{})}
	job.unfinishedCount.Store(job.partCount)
	f.job.Store(job)
	helperCount := min(f.maxHelperCount.Load(), job.partCount/2, int32(runtime.GOMAXPROCS(0)-1))
	for f.pendingHelperCount.Load() < helperCount {
		f.pendingHelperCount.Add(1)
		go f.runHelper()
	}
	job.runParts()
	f.job.Store(nil)
	job.awaitParts()
}
