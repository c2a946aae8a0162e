package main

import (
	"fmt"
	"strings"
	"time"

	"github.com/churnlog/churnlog/internal/tool/bench"
	"github.com/churnlog/churnlog/internal/tool/timing"
)

type rebuild struct {
	nodeName string
	// byteCount is the size of the node's data before the drain.
	byteCount float64
	// times has the Unix time of the first occurrence of each event from "draining" on.
	times map[string]float64
	// copiedBytes is what all churnlog nodes received from the end of the previous rebuild to the end of this one.
	copiedBytes float64
	// refillBytes and refillSeconds are what the rebuilt node reported. Its refill can continue during later rebuilds.
	refillBytes, refillSeconds float64
	appendLatency              bench.Latency
}

// parseRebuilds reads the events file of node.sh.
func parseRebuilds(text string) (rebuilds []rebuild, err error) {
	const requiredFieldCount = 3
	for line := range strings.Lines(text) {
		var time, byteCount float64
		var nodeName, event string
		if count, err := fmt.Sscan(line, &time, &nodeName, &event, &byteCount); count < requiredFieldCount {
			return nil, fmt.Errorf("line %q: %w", line, err)
		}
		if event == "draining" {
			rebuilds = append(rebuilds, rebuild{nodeName: nodeName, byteCount: byteCount, times: map[string]float64{}})
		}
		if last := len(rebuilds) - 1; last >= 0 && rebuilds[last].times[event] == 0 {
			rebuilds[last].times[event] = time
		}
	}
	return rebuilds, nil
}

// listDrains returns the finished drains.
func listDrains(rebuilds []rebuild) (drains []timing.Step) {
	for _, r := range rebuilds {
		if seconds := r.getSeconds("draining", "drained"); seconds > 0 {
			drains = append(drains, timing.Step{
				Kind: timing.Drain, NodeName: r.nodeName, Bytes: int64(r.byteCount),
				StartTime: time.UnixMilli(int64(1e3 * r.times["draining"])), Duration: time.Duration(seconds * float64(time.Second)),
			})
		}
	}
	return drains
}

// getSeconds is not positive if endEvent did not occur.
func (r rebuild) getSeconds(startEvent, endEvent string) float64 {
	return r.times[endEvent] - r.times[startEvent]
}

// getEndTime returns 0 for an unfinished rebuild.
func (r rebuild) getEndTime() float64 { return max(r.times["joined"], r.times["balanced"]) }

// addLatencies sets the append latency of each finished rebuild that started during report.
func addLatencies(rebuilds []rebuild, report bench.Report) error {
	origin := float64(report.StartTime.Unix())
	for index, r := range rebuilds {
		interval := bench.Interval{Name: r.nodeName, StartSecond: int(r.times["draining"] - origin), EndSecond: int(r.getEndTime()-origin) + 1}
		if interval.Validate() != nil || interval.StartSecond >= len(report.Timeline) {
			continue
		}
		if err := report.AddInterval(interval); err != nil {
			return err
		}
		rebuilds[index].appendLatency = report.Intervals[len(report.Intervals)-1].AppendLatency.Latency
	}
	return nil
}

func (r rebuild) formatRefill() string {
	if r.refillSeconds == 0 {
		return "-"
	}
	return fmt.Sprintf("%.2f GB in %.1f s, %.0f MB/s", r.refillBytes/1e9, r.refillSeconds, r.refillBytes/1e6/r.refillSeconds)
}

// metric is a value that one server reported at the end of a rebuild.
type metric struct {
	rebuildIndex, processID int
	name                    string
	value                   float64
}

func parseMetrics(text string) (metrics []metric, err error) {
	for line := range strings.Lines(text) {
		var m metric
		if _, err := fmt.Sscan(line, &m.rebuildIndex, &m.processID, &m.name, &m.value); err != nil {
			return nil, fmt.Errorf("line %q: %w", line, err)
		}
		metrics = append(metrics, m)
	}
	return metrics, nil
}

// addMetrics adds the metrics of one server to rebuilds, which is in the order of time.
func addMetrics(rebuilds []rebuild, metrics []metric) error {
	receivedBytes, firstRebuilds := map[int]float64{}, map[int]*rebuild{} // by process ID
	for _, m := range metrics {
		if m.rebuildIndex >= len(rebuilds) {
			return fmt.Errorf("metric %s has rebuild index %d, but the events describe %d rebuilds", m.name, m.rebuildIndex, len(rebuilds))
		}
		if firstRebuilds[m.processID] == nil {
			firstRebuilds[m.processID] = &rebuilds[m.rebuildIndex]
		}
		switch first := firstRebuilds[m.processID]; m.name {
		case "churnlog_catchup_received_bytes_total":
			rebuilds[m.rebuildIndex].copiedBytes += m.value - receivedBytes[m.processID]
			receivedBytes[m.processID] = m.value
		case "churnlog_refill_bytes_total":
			first.refillBytes = max(first.refillBytes, m.value)
		case "churnlog_refill_seconds_total":
			first.refillSeconds = max(first.refillSeconds, m.value)
		}
	}
	return nil
}
