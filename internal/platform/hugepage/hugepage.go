// Package hugepage moves the heap of a busy process to transparent huge pages.
//
// The state of thousands of replicas and connections exceeds the CPU's address translation cache. Linux gives huge pages
// to every process only in its mode "always", and the Go runtime does not ask for them. journal/huge-pages.md has the measurements.
package hugepage

import (
	"context"
	"errors"
	"runtime/metrics"
	"time"

	"github.com/churnlog/churnlog/internal/platform/wakeup"
)

const (
	checkInterval = time.Second
	// A smaller heap gains too little for the stalls.
	minLiveBytes = 256 << 20
	// A pass starts after minBusyCheckCount consecutive busy checks. The runtime splits the pages that it partly
	// releases, so the pause between passes doubles from checkInterval only up to maxPassInterval.
	minBusyCheckCount = 2
	maxPassInterval   = time.Minute
	// A step blocks the page faults of the process, so a pause of pauseFactor times its duration follows.
	pauseFactor       = 2
	minPausedStepTime = time.Millisecond
)

// CollapseWhileBusy works in the background until stop, or until the system refuses. The move of a page stalls
// its users for up to a few milliseconds, so isBusy should hold only if requests already wait longer.
func CollapseWhileBusy(isBusy func() bool) (stop func()) {
	ctx, stop := context.WithCancel(context.Background())
	go runPasses(ctx, isBusy)
	return stop
}

func runPasses(ctx context.Context, isBusy func() bool) {
	busyCount, nextPassCount := 0, minBusyCheckCount
	for wakeup.WaitForTick(ctx, checkInterval) {
		if busyCount++; !isBusy() || readLiveBytes() < minLiveBytes {
			busyCount, nextPassCount = 0, minBusyCheckCount
		}
		if busyCount < nextPassCount {
			continue
		}
		nextPassCount += min(nextPassCount, int(maxPassInterval/checkInterval))
		stepStartTime := time.Now()
		pauseBeforeStep := func() (mayContinue bool) {
			if stepTime := time.Since(stepStartTime); stepTime >= minPausedStepTime {
				wakeup.Sleep(ctx, pauseFactor*stepTime)
				stepStartTime = time.Now()
			}
			return ctx.Err() == nil && isBusy()
		}
		if err := collapseHeap(pauseBeforeStep); errors.Is(err, errors.ErrUnsupported) {
			return
		}
	}
}

func readLiveBytes() uint64 {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}
