package main

import (
	"fmt"

	"github.com/churnlog/churnlog/internal/tool/bench"
)

const (
	// minSustainedPercent of the offered rate must be achieved, or the system is saturated.
	minSustainedPercent = 95
	maxP99Millis        = 25
)

// result is one workload on one cluster.
type result struct {
	// transactions is set by their workloads, instead of report and usage.
	transactions *transactionTimes

	round                int
	systemName, workload string
	offeredRate          int
	report               bench.Report // empty for idleWorkload
	usage                usage        // only for idleWorkload and ladderWorkload
}

func (r *result) isSaturated() bool {
	return r.getAchievedRate()*100 < float64(r.offeredRate*minSustainedPercent) || r.getFailedSendCount() > 0
}

// getRateWithinLimit returns the offered rate, or 0 if it missed the limit on p99.
func (r *result) getRateWithinLimit() float64 {
	if r.isSaturated() || r.getP99Millis() > maxP99Millis {
		return 0
	}
	return float64(r.offeredRate)
}

func (r *result) getAchievedRate() float64 { return float64(r.report.AchievedRecordsPerSecond) }

func (r *result) getFailedSendCount() float64 { return float64(r.report.Check.FailedSendCount) }

func (r *result) getDurationSeconds() float64 { return float64(r.report.DurationMillis) / 1e3 }

func convertToMillis(micros int64) float64 { return float64(micros) / 1e3 }

func (r *result) getP50Millis() float64 { return convertToMillis(r.report.AppendLatency.P50Micros) }

func (r *result) getP99Millis() float64 { return convertToMillis(r.report.AppendLatency.P99Micros) }

func (r *result) getP999Millis() float64 { return convertToMillis(r.report.AppendLatency.P999Micros) }

func (r *result) getMaxMillis() float64 { return convertToMillis(r.report.AppendLatency.MaxMicros) }

func (r *result) getResidentMiB() float64 { return float64(r.usage.maxResidentBytes) / (1 << 20) }

func (r *result) getServerMicrosPerAppend() float64 {
	return 1e6 * r.usage.serverCPUSeconds / float64(r.usage.appendCount)
}

func (r *result) getClientMicrosPerAppend() float64 {
	return 1e6 * r.usage.clientCPUSeconds / float64(r.usage.appendCount)
}

// getNodeCPUPercent is the average node's share of one core.
func (r *result) getNodeCPUPercent() float64 {
	return 100 * r.usage.serverCPUSeconds / r.usage.elapsedSeconds / nodeCount
}

const resultHeader = "round workload system                offered achieved   p50_ms   p99_ms p99.9_ms   max_ms failed server_us client_us"

func (r *result) formatName() string {
	return fmt.Sprintf("%-5d %-8s %-21s", r.round+1, r.workload, r.systemName)
}

func (r *result) formatRow() string {
	if r.workload == idleWorkload {
		return fmt.Sprintf("%s %.1f%% of a core and %.0f MiB per node", r.formatName(), r.getNodeCPUPercent(), r.getResidentMiB())
	}
	row := fmt.Sprintf("%s %7d %8.0f %8.1f %8.1f %8.1f %8.1f %6.0f", r.formatName(), r.offeredRate, r.getAchievedRate(),
		r.getP50Millis(), r.getP99Millis(), r.getP999Millis(), r.getMaxMillis(), r.getFailedSendCount())
	if r.workload == ladderWorkload {
		return fmt.Sprintf("%s %9.0f %9.0f", row, r.getServerMicrosPerAppend(), r.getClientMicrosPerAppend())
	}
	return fmt.Sprintf("%s in %.1f s", row, r.getDurationSeconds())
}
