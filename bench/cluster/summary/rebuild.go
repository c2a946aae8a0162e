package main

import (
	"fmt"
	"strings"
)

type rebuild struct {
	nodeName string
	// byteCount is the size of the node's data before the drain.
	byteCount float64
	// times has the Unix time of the first occurrence of each event from "draining" on.
	times map[string]float64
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

func (r rebuild) formatDuration(startEvent, endEvent string) string {
	if r.times[endEvent] == 0 {
		return "-"
	}
	return fmt.Sprintf("%.1f", r.times[endEvent]-r.times[startEvent])
}
