package node

import (
	"context"
	"os"
	"runtime"
	"syscall"
	"time"

	"github.com/churnlog/churnlog/internal/platform/wakeup"
)

const (
	// initialProcessorCount is enough for a node that is not busy.
	initialProcessorCount  = 8
	processorCheckInterval = time.Second
	// Above maxProcessorLoad of its processors, the process doubles their number.
	maxProcessorLoad = 0.6
)

// LimitProcessors lowers the default of GOMAXPROCS, and until ctx ends raises it again as the load needs. Each processor
// caches the descriptors of up to 63 ended goroutines and 128 channel waits. Churn fills those caches, and nothing frees them.
func LimitProcessors(ctx context.Context) {
	// Without a call that sets it, the default keeps following the cgroup's limit.
	if maxCount := runtime.GOMAXPROCS(0); os.Getenv("GOMAXPROCS") == "" && maxCount > initialProcessorCount {
		runtime.GOMAXPROCS(initialProcessorCount)
		go raiseProcessorCount(ctx, maxCount)
	}
}

func raiseProcessorCount(ctx context.Context, maxCount int) {
	processorCount, cpuTime, sampledAt := initialProcessorCount, readCPUTime(), time.Now()
	for processorCount < maxCount && wakeup.WaitForTick(ctx, processorCheckInterval) {
		previousCPUTime, elapsed := cpuTime, time.Since(sampledAt)
		cpuTime, sampledAt = readCPUTime(), sampledAt.Add(elapsed)
		if needed := selectProcessorCount(processorCount, maxCount, float64(cpuTime-previousCPUTime)/float64(elapsed)); needed > processorCount {
			processorCount = needed
			runtime.GOMAXPROCS(processorCount)
		}
	}
}

func selectProcessorCount(currentCount, maxCount int, busyCoreCount float64) int {
	if busyCoreCount > maxProcessorLoad*float64(currentCount) {
		return min(2*currentCount, maxCount)
	}
	return currentCount
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for invalid arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
