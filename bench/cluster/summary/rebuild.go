package main

import (
	"fmt"
	"slices"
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

// metric is a value that one server reported before its removal or near the end of a phase.
type metric struct {
	time      float64
	processID int
	name      string
	value     float64
}

func parseMetrics(text string) (metrics []metric, err error) {
	for line := range strings.Lines(text) {
		var m metric
		if _, err := fmt.Sscan(line, &m.time, &m.processID, &m.name, &m.value); err != nil {
			return nil, fmt.Errorf("line %q: %w", line, err)
		}
		metrics = append(metrics, m)
	}
	return metrics, nil
}

// addRefills adds the metrics of one server to its rebuilds, which are in the order of time.
func addRefills(rebuilds []rebuild, metrics []metric) {
	for _, m := range metrics {
		for index, r := range slices.Backward(rebuilds) {
			if r.times["draining"] > m.time {
				continue
			}
			switch m.name {
			case "churnlog_refill_bytes_total":
				rebuilds[index].refillBytes = max(r.refillBytes, m.value)
			case "churnlog_refill_seconds_total":
				rebuilds[index].refillSeconds = max(r.refillSeconds, m.value)
			}
			break
		}
	}
}

// addCopies adds what one server received to the phases in which it reported that.
func addCopies(phases []*phase, metrics []metric) {
	receivedBytes := map[int]float64{} // by process ID
	for _, m := range metrics {
		if m.name != "churnlog_catchup_received_bytes_total" {
			continue
		}
		if index := slices.IndexFunc(phases, func(p *phase) bool { return p.includesTime(m.time) }); index >= 0 {
			phases[index].copiedBytes += m.value - receivedBytes[m.processID]
		}
		receivedBytes[m.processID] = m.value
	}
}
