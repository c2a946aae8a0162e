package main

import (
	"cmp"
	"os"
	"time"

	"github.com/prometheus/procfs"

	"github.com/churnlog/churnlog/internal/tool/devcluster"
)

// usage covers an interval. CPU time is user and system time, without that of kernel threads.
type usage struct {
	elapsedSeconds                     float64
	serverCPUSeconds, clientCPUSeconds float64
	appendCount                        int64
	// maxResidentBytes is that of the largest server at the end.
	maxResidentBytes int
}

// usageMeter measures nodes as the servers, and this process as the client.
type usageMeter struct {
	nodes      []*devcluster.Node
	sampleTime time.Time
	totals     usage
	// err is the first error of any sample.
	err error
}

// takeSample returns the usage since the previous call.
func (m *usageMeter) takeSample(totalAppendCount int64) usage {
	previous, previousTime := m.totals, m.sampleTime
	m.totals, m.sampleTime = usage{clientCPUSeconds: m.readProcess(os.Getpid()).CPUTime(), appendCount: totalAppendCount}, time.Now()
	for _, node := range m.nodes {
		stat := m.readProcess(node.GetProcessID())
		m.totals.serverCPUSeconds += stat.CPUTime()
		m.totals.maxResidentBytes = max(m.totals.maxResidentBytes, stat.ResidentMemory())
	}
	return usage{
		elapsedSeconds:   m.sampleTime.Sub(previousTime).Seconds(),
		serverCPUSeconds: m.totals.serverCPUSeconds - previous.serverCPUSeconds,
		clientCPUSeconds: m.totals.clientCPUSeconds - previous.clientCPUSeconds,
		appendCount:      totalAppendCount - previous.appendCount,
		maxResidentBytes: m.totals.maxResidentBytes,
	}
}

func (m *usageMeter) readProcess(processID int) (stat procfs.ProcStat) {
	process, err := procfs.NewProc(processID)
	if err == nil {
		stat, err = process.Stat()
	}
	m.err = cmp.Or(m.err, err)
	return stat
}
