//go:build linux

package main

import (
	"fmt"
	"io"
	"math"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// cost is what the whole process used during an operation.
type cost struct {
	elapsed       time.Duration
	cpuTime       time.Duration
	diskReadBytes int64
}

func measureCost(operation func()) cost {
	var before, after unix.Rusage
	mustSucceed(unix.Getrusage(unix.RUSAGE_SELF, &before))
	start := time.Now()
	operation()
	elapsed := time.Since(start)
	mustSucceed(unix.Getrusage(unix.RUSAGE_SELF, &after))
	return cost{
		elapsed:       elapsed,
		cpuTime:       time.Duration(after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano()),
		diskReadBytes: (after.Inblock - before.Inblock) * sectorBytes,
	}
}

type measurement struct {
	name  string
	value float64
}

// table has one row per case, and one column per measurement with its range over all runs.
type table struct {
	labels []string
	runs   map[string][][]measurement
}

func (t *table) addRun(label string, measurements []measurement) {
	if t.runs == nil {
		t.runs = map[string][][]measurement{}
	}
	if t.runs[label] == nil {
		t.labels = append(t.labels, label)
	}
	t.runs[label] = append(t.runs[label], measurements)
}

func (t *table) writeMarkdown(output io.Writer) {
	for rowIndex, label := range t.labels {
		names, cells := []string{"case"}, []string{label}
		for column, first := range t.runs[label][0] {
			lowest, highest := math.Inf(1), math.Inf(-1)
			for _, run := range t.runs[label] {
				lowest, highest = min(lowest, run[column].value), max(highest, run[column].value)
			}
			names, cells = append(names, first.name), append(cells, formatValue(lowest)+"-"+formatValue(highest))
		}
		if rowIndex == 0 {
			fmt.Fprintf(output, "\n| %s |\n|%s\n", strings.Join(names, " | "), strings.Repeat(" --- |", len(names)))
		}
		fmt.Fprintf(output, "| %s |\n", strings.Join(cells, " | "))
	}
}

// formatValue keeps at least two significant digits of a value from 0.1 up.
func formatValue(value float64) string {
	switch {
	case value < 1:
		return fmt.Sprintf("%.2f", value)
	case value < 10:
		return fmt.Sprintf("%.1f", value)
	default:
		return fmt.Sprintf("%.0f", value)
	}
}
