//go:build linux

package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// usage has totals over all servers, either since their start or within an interval.
type usage struct {
	elapsedTime                                           time.Duration
	serverCPUTime, clientCPUTime                          time.Duration
	requestCount, batchCount, producedBytes, fetchedBytes float64
	// These are 0 if they were not measured.
	allocationCount, allocatedBytes, systemCallCount float64
}

func (u usage) subtract(earlier usage) usage {
	return usage{
		serverCPUTime: u.serverCPUTime - earlier.serverCPUTime, clientCPUTime: u.clientCPUTime - earlier.clientCPUTime,
		requestCount: u.requestCount - earlier.requestCount, batchCount: u.batchCount - earlier.batchCount,
		producedBytes: u.producedBytes - earlier.producedBytes, fetchedBytes: u.fetchedBytes - earlier.fetchedBytes,
		allocationCount: u.allocationCount - earlier.allocationCount, allocatedBytes: u.allocatedBytes - earlier.allocatedBytes,
	}
}

// meter measures the usage from startMeter to stop.
type meter struct {
	servers    *servers
	options    *options
	progress   *progress
	startTime  time.Time
	startUsage usage
	// perf counts system calls, and profiler samples stacks. Each may be nil.
	perf, profiler *exec.Cmd
	perfOutput     bytes.Buffer
}

func startMeter(ctx context.Context, s *servers, o *options, workloadName string, progress *progress) (m *meter, err error) {
	m = &meter{servers: s, options: o, progress: progress}
	var processIDs []string
	for _, node := range s.listNodes() {
		processIDs = append(processIDs, strconv.Itoa(node.GetProcessID()))
	}
	if o.countsSystemCalls {
		m.perf = exec.CommandContext(ctx, "perf", "stat", "-x", ",", "-e", "raw_syscalls:sys_enter", "-p", strings.Join(processIDs, ","))
		m.perf.Stderr = &m.perfOutput
		err = m.perf.Start()
	}
	if o.profileDirectory != "" && err == nil {
		m.profiler = exec.CommandContext(ctx, "perf", "record", "-g", "-F", "999", "-p", strings.Join(processIDs, ","), "-o", filepath.Join(o.profileDirectory, workloadName+".perf"))
		err = m.profiler.Start()
	}
	err = errors.Join(err, m.readAllocations(ctx, &m.startUsage), m.readTotals(&m.startUsage))
	m.startTime = time.Now()
	return m, err
}

func (m *meter) stop(ctx context.Context) (usage, error) {
	var totals usage
	err, elapsedTime := m.readTotals(&totals), time.Since(m.startTime)
	for _, command := range []*exec.Cmd{m.perf, m.profiler} {
		if command != nil {
			err = errors.Join(err, command.Process.Signal(os.Interrupt))
		}
	}
	err = errors.Join(err, m.readAllocations(ctx, &totals))
	m.progress.isStopped.Store(true)
	used := totals.subtract(m.startUsage)
	used.elapsedTime = elapsedTime
	if m.profiler != nil {
		_ = m.profiler.Wait() // perf ends by the signal
	}
	if m.perf != nil {
		_ = m.perf.Wait() // likewise
		if _, scanErr := fmt.Sscanf(strings.TrimSpace(m.perfOutput.String()), "%f,", &used.systemCallCount); scanErr != nil {
			err = errors.Join(err, fmt.Errorf("parse the output of perf, %q: %w", m.perfOutput.String(), scanErr))
		}
	}
	return used, err
}

func (m *meter) readTotals(totals *usage) (err error) {
	p := m.progress
	totals.requestCount, totals.batchCount = float64(p.requestCount.Load()), float64(p.batchCount.Load())
	totals.producedBytes, totals.fetchedBytes = float64(p.producedBytes.Load()), float64(p.fetchedBytes.Load())
	totals.clientCPUTime, err = readCPUTime(os.Getpid())
	for _, node := range m.servers.listNodes() {
		cpuTime, readErr := readCPUTime(node.GetProcessID())
		totals.serverCPUTime, err = totals.serverCPUTime+cpuTime, errors.Join(err, readErr)
	}
	return err
}

// readCPUTime is clock_getcpuclockid and clock_gettime. The 10 ms ticks of /proc would not show an idle node.
func readCPUTime(processID int) (time.Duration, error) {
	const schedulerClock = 2
	var reading unix.Timespec
	err := unix.ClockGettime(int32(^processID<<3|schedulerClock), &reading)
	return time.Duration(reading.Nano()), err
}

func (m *meter) readAllocations(ctx context.Context, totals *usage) error {
	if m.options.system != churnlogSystem {
		return nil
	}
	for _, cluster := range m.servers.clusters {
		client := cluster.NewAdminClient()
		defer client.Close()
		for _, address := range cluster.ListAdminAddresses() {
			metrics, err := client.GetMetrics(ctx, address)
			if err != nil {
				return err
			}
			totals.allocationCount += metrics["go_memstats_mallocs_total"]
			totals.allocatedBytes += metrics["go_memstats_alloc_bytes_total"]
		}
	}
	return nil
}
