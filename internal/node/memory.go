package node

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	memoryCheckInterval = 2 * time.Second
	// maxIdleAllocatedBytes is what an idle process allocates per memoryCheckInterval, at most.
	maxIdleAllocatedBytes = 1 << 20
	// A release needs minReleaseBytes of allocations since the last one, and half the
	// size of the live heap, which keeps its cost in proportion to ordinary collections.
	minReleaseBytes = 1 << 20
)

// ReleaseIdleMemory returns free memory to the operating system whenever the process
// is idle, until ctx ends. An idle process rarely collects garbage, so the runtime alone
// would keep the resident size of the last burst for minutes.
func ReleaseIdleMemory(ctx context.Context) {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}}
	var policy releasePolicy
	for ticks := time.Tick(memoryCheckInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		metrics.Read(samples)
		if policy.observeInterval(samples[0].Value.Uint64(), samples[1].Value.Uint64()) {
			debug.FreeOSMemory()
		}
	}
}

// releasePolicy holds the total of allocated bytes at two times.
type releasePolicy struct{ atLastInterval, atLastRelease uint64 }

func (p *releasePolicy) observeInterval(allocatedBytes, liveBytes uint64) (isReleaseDue bool) {
	isIdle := allocatedBytes-p.atLastInterval <= maxIdleAllocatedBytes
	p.atLastInterval = allocatedBytes
	if !isIdle || allocatedBytes-p.atLastRelease < max(minReleaseBytes, liveBytes/2) {
		return false
	}
	p.atLastRelease = allocatedBytes
	return true
}
