package soak

import (
	"time"

	"github.com/prometheus/procfs"

	"github.com/churnlog/churnlog/internal/tool/devcluster"
)

// readLoadAverage returns the load average of the last minute.
func readLoadAverage() (float64, error) {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	averages, err := fileSystem.LoadAvg()
	if err != nil {
		return 0, err
	}
	return averages.Load1, nil
}

// processUsage covers the current processes of some nodes, since they started.
type processUsage struct {
	totalCPUTime     time.Duration
	maxResidentBytes int64
}

func readProcessUsage(nodes []*devcluster.Node) (usage processUsage, err error) {
	for _, node := range nodes {
		if err := node.CheckRunning(); err != nil {
			return usage, err
		}
		process, err := procfs.NewProc(node.GetProcessID())
		if err != nil {
			return usage, err
		}
		stat, err := process.Stat()
		if err != nil {
			return usage, err
		}
		status, err := process.NewStatus()
		if err != nil {
			return usage, err
		}
		usage.totalCPUTime += time.Duration(stat.CPUTime() * float64(time.Second))
		usage.maxResidentBytes = max(usage.maxResidentBytes, int64(status.VmHWM))
	}
	return usage, nil
}
