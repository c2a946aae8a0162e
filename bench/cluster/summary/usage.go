package main

import (
	"fmt"
	"strings"
)

// ticksPerSecond is Linux's USER_HZ.
const ticksPerSecond = 100

// sample is a line of sample.sh. processID is 0 while the node is not running.
type sample struct {
	time, busyTicks, idleTicks, stealTicks float64
	processID                              int
	nodeTicks                              float64
}

func parseSamples(text string) (samples []sample, err error) {
	const machineColumnCount = 4
	// The last line is incomplete if sample.sh was killed while writing it.
	_, rows, _ := strings.Cut(text[:strings.LastIndex(text, "\n")+1], "\n")
	for line := range strings.Lines(rows) {
		var s sample
		count, err := fmt.Sscanf(line, "%f,%f,%f,%f,%d,%f", &s.time, &s.busyTicks, &s.idleTicks, &s.stealTicks, &s.processID, &s.nodeTicks)
		if count < machineColumnCount {
			return nil, fmt.Errorf("line %q: %w", line, err)
		}
		samples = append(samples, s)
	}
	return samples, nil
}

// usage has means over machines and time, or NaN without samples. nodeCores omits the time in which a node was not running.
type usage struct{ nodeCores, machineCores, stealPercent float64 }

func computeUsage(samplesByMachine [][]sample, p *phase) usage {
	var total sample
	var nodeSeconds float64
	for _, samples := range samplesByMachine {
		for index := 1; index < len(samples); index++ {
			previous, current := samples[index-1], samples[index]
			if !p.includesTime(previous.time) || !p.includesTime(current.time) {
				continue
			}
			total.time += current.time - previous.time
			total.busyTicks += current.busyTicks - previous.busyTicks
			total.idleTicks += current.idleTicks - previous.idleTicks
			total.stealTicks += current.stealTicks - previous.stealTicks
			if current.processID != 0 && current.processID == previous.processID {
				nodeSeconds += current.time - previous.time
				total.nodeTicks += current.nodeTicks - previous.nodeTicks
			}
		}
	}
	return usage{
		nodeCores:    total.nodeTicks / ticksPerSecond / nodeSeconds,
		machineCores: total.busyTicks / ticksPerSecond / total.time,
		stealPercent: 100 * total.stealTicks / (total.busyTicks + total.idleTicks + total.stealTicks),
	}
}
