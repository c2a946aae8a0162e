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
	switchCount, segmentCount, writeCount  float64
	processID                              int
	nodeTicks                              float64
}

func parseSamples(text string) (samples []sample, err error) {
	const machineColumnCount = 7
	// The last line is incomplete if sample.sh was killed while writing it.
	_, rows, _ := strings.Cut(text[:strings.LastIndex(text, "\n")+1], "\n")
	for line := range strings.Lines(rows) {
		var s sample
		count, err := fmt.Sscanf(line, "%f,%f,%f,%f,%f,%f,%f,%d,%f", &s.time, &s.busyTicks, &s.idleTicks, &s.stealTicks,
			&s.switchCount, &s.segmentCount, &s.writeCount, &s.processID, &s.nodeTicks)
		if count < machineColumnCount {
			return nil, fmt.Errorf("line %q: %w", line, err)
		}
		samples = append(samples, s)
	}
	return samples, nil
}

// usage has means over machines and time, or NaN without samples. nodeCores omits the time in which a node was not running.
type usage struct {
	nodeCores, maxNodeCores, machineCores, stealPercent float64
	// switchRate, segmentRate and writeRate are per second and machine.
	switchRate, segmentRate, writeRate float64
}

func computeUsage(samplesByMachine [][]sample, p *phase) usage {
	var total sample
	var totalNodeSeconds, maxNodeCores float64
	for _, samples := range samplesByMachine {
		var nodeSeconds, nodeTicks float64
		for index := 1; index < len(samples); index++ {
			previous, current := samples[index-1], samples[index]
			if !p.includesTime(previous.time) || !p.includesTime(current.time) {
				continue
			}
			total.time += current.time - previous.time
			total.busyTicks += current.busyTicks - previous.busyTicks
			total.idleTicks += current.idleTicks - previous.idleTicks
			total.stealTicks += current.stealTicks - previous.stealTicks
			total.switchCount += current.switchCount - previous.switchCount
			total.segmentCount += current.segmentCount - previous.segmentCount
			total.writeCount += current.writeCount - previous.writeCount
			if current.processID != 0 && current.processID == previous.processID {
				nodeSeconds += current.time - previous.time
				nodeTicks += current.nodeTicks - previous.nodeTicks
			}
		}
		if nodeSeconds > 0 {
			totalNodeSeconds += nodeSeconds
			total.nodeTicks += nodeTicks
			maxNodeCores = max(maxNodeCores, nodeTicks/ticksPerSecond/nodeSeconds)
		}
	}
	return usage{
		nodeCores:    total.nodeTicks / ticksPerSecond / totalNodeSeconds,
		maxNodeCores: maxNodeCores,
		machineCores: total.busyTicks / ticksPerSecond / total.time,
		stealPercent: 100 * total.stealTicks / (total.busyTicks + total.idleTicks + total.stealTicks),
		switchRate:   total.switchCount / total.time,
		segmentRate:  total.segmentCount / total.time,
		writeRate:    total.writeCount / total.time,
	}
}
