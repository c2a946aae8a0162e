package ossched

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"github.com/churnlog/churnlog/internal/base/sched"
)

const (
	// The interval grows from 0 to its maximum between these utilizations of the machine's
	// cores. journal/replication-batches.md has the measurements behind them.
	minBatchingUtilization = 0.4
	maxBatchingUtilization = 0.7
)

// batchInterval follows the utilization of the whole machine, because most of the cost of a
// packet or a sync is charged to the kernel's threads and to the host.
type batchInterval struct {
	nanos      atomic.Int64
	lastSample cpuSample
}

// cpuSample is the total time of the machine's cores, in seconds.
type cpuSample struct{ busyTime, spareTime float64 }

func (b *batchInterval) get() time.Duration { return time.Duration(b.nanos.Load()) }

// addSample moves the interval halfway to the one that suits the time since the last sample.
func (b *batchInterval) addSample(sample cpuSample) {
	busyTime, spareTime := sample.busyTime-b.lastSample.busyTime, sample.spareTime-b.lastSample.spareTime
	b.lastSample = sample
	utilization := 0.0
	if busyTime > 0 {
		utilization = busyTime / (busyTime + max(spareTime, 0))
	}
	fraction := (utilization - minBatchingUtilization) / (maxBatchingUtilization - minBatchingUtilization)
	b.nanos.Store((b.nanos.Load() + int64(min(max(fraction, 0), 1)*float64(sched.MaxBatchInterval))) / 2)
}

// readCPUSample returns zero on a system without /proc/stat.
func readCPUSample() cpuSample {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return cpuSample{}
	}
	statistics, _ := fileSystem.Stat() // zero after an error
	total := statistics.CPUTotal
	return cpuSample{
		busyTime:  total.User + total.System + total.IRQ + total.SoftIRQ + total.Steal,
		spareTime: total.Idle + total.Iowait + total.Nice,
	}
}
