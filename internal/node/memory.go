package node

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/churnlog/churnlog/internal/platform/wakeup"
)

const (
	// startupGCPercent puts the first garbage collection at a heap of 16 MiB.
	startupGCPercent = 400

	memoryCheckInterval = time.Second
	// maxIdleAllocatedBytes is what an idle process allocates per memoryCheckInterval, at most.
	maxIdleAllocatedBytes = 512 << 10
	// A release needs minReleaseBytes of allocations since the last one, and half the
	// size of the live heap, which keeps its cost in proportion to ordinary collections.
	minReleaseBytes = 1 << 20
	// The release after a burst is repeated in idle interval repeatIntervalNumber, by
	// which the Raft logs have dropped the entries of that burst.
	repeatIntervalNumber = 12
)

// LimitMemory sets the runtime's soft limit, so that garbage does not exceed the memory budget.
func (c *Config) LimitMemory() { debug.SetMemoryLimit(loadCapacity(c.MemoryBytes).getSoftLimitBytes()) }

// PostponeFirstCollection saves the several collections in which a new process would
// grow its heap. They were a third of the CPU time of a restart; see journal/restart-storm.md.
func PostponeFirstCollection() {
	// The cleanup of an unreferenced object runs after the next collection.
	runtime.AddCleanup(new(*byte), func(percent int) { debug.SetGCPercent(percent) }, debug.SetGCPercent(startupGCPercent))
}

// ReleaseIdleMemory returns free memory to the operating system whenever the process
// is idle, until ctx ends. An idle process rarely collects garbage, so the runtime alone
// would keep the resident size of the last burst for minutes.
func ReleaseIdleMemory(ctx context.Context) {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}}
	var policy releasePolicy
	for wakeup.WaitForTick(ctx, memoryCheckInterval) {
		metrics.Read(samples)
		if policy.observeInterval(samples[0].Value.Uint64(), samples[1].Value.Uint64()) {
			debug.FreeOSMemory()
		}
	}
}

type releasePolicy struct {
	// The totals of allocated bytes at three times.
	atLastInterval, atLastBurst, atLastRelease uint64
	// repeatCountdown is the number of idle intervals until a release is repeated, if positive.
	// A later burst must not cancel that: it may be too small to cause a release of its own.
	repeatCountdown int
}

func (p *releasePolicy) observeInterval(allocatedBytes, liveBytes uint64) (isReleaseDue bool) {
	isIdle := allocatedBytes-p.atLastInterval <= maxIdleAllocatedBytes
	p.atLastInterval = allocatedBytes
	if !isIdle {
		p.atLastBurst = allocatedBytes
		return false
	}
	p.repeatCountdown--
	hasGarbage := allocatedBytes-p.atLastRelease >= max(minReleaseBytes, liveBytes/2)
	if !hasGarbage && p.repeatCountdown != 0 {
		return false
	}
	if hasGarbage && p.atLastBurst > p.atLastRelease {
		p.repeatCountdown = repeatIntervalNumber - 1
	}
	p.atLastRelease = allocatedBytes
	return true
}
