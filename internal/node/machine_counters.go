package node

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"github.com/churnlog/churnlog/internal/core/control/load"
	"github.com/churnlog/churnlog/internal/platform/eventloop"
)

// readCoreTimes returns the time of all cores of the machine by its use. It fails without Linux's /proc.
func readCoreTimes() (times procfs.CPUStat, totalSeconds float64, err error) {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return times, 0, err
	}
	stat, err := fileSystem.Stat()
	times = stat.CPUTotal
	return times, times.User + times.Nice + times.System + times.IRQ + times.SoftIRQ + times.Idle + times.Iowait + times.Steal, err
}

// newMachineCounterReader returns core.Environment.ReadMachineCounters. The loop reads no file,
// so each call has the core times that the previous one requested.
func newMachineCounterReader(loop *eventloop.Loop) func() load.MachineCounters {
	convert := func(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }
	var latest atomic.Pointer[load.MachineCounters]
	refresh := func() {
		times, totalSeconds, _ := readCoreTimes() // a machine without them has no steal time
		latest.Store(&load.MachineCounters{StealTime: convert(times.Steal), CoreTime: convert(totalSeconds)})
	}
	refresh()
	return func() load.MachineCounters {
		counters, stats := *latest.Load(), loop.GetStats()
		counters.BusyTime = convert(stats.Passes.SumSeconds)
		counters.WakeDelays = load.Total{Duration: convert(stats.WakeDelays.SumSeconds), Count: stats.WakeDelays.Histogram.CountAll()}
		go refresh()
		return counters
	}
}
