// Summary prints Markdown tables of the measurements of compare.sh.
//
// Usage: summary OUTPUT_DIRECTORY...
//
// Directories with the same last component are the machines of one measurement, which it names.
package main

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/churnlog/churnlog/internal/tool/bench"
)

func main() {
	if err := writeSummary(os.Stdout, os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "summary:", err)
		os.Exit(1)
	}
}

// writeSummary omits what it cannot read, and returns those errors at the end.
func writeSummary(output io.Writer, directories []string) error {
	if len(directories) == 0 {
		return errors.New("expected the output directories of compare.sh")
	}
	directoriesByName := map[string][]string{}
	for _, directory := range directories {
		name := filepath.Base(directory)
		directoriesByName[name] = append(directoriesByName[name], directory)
	}
	var measurements []*measurement
	var errs []error
	for _, name := range slices.Sorted(maps.Keys(directoriesByName)) {
		m, err := readMeasurement(name, directoriesByName[name])
		if err != nil {
			errs = append(errs, fmt.Errorf("%s: %w", name, err))
		}
		measurements = append(measurements, m)
	}
	writePhases(output, measurements)
	writeLoads(output, measurements)
	writeRebuilds(output, measurements)
	return errors.Join(errs...)
}

func writePhases(output io.Writer, measurements []*measurement) {
	fmt.Fprintln(output, "| System | Appends/s | Phase | Acknowledged/s | Append p50 / p99 / p99.9 / max, ms | Reader, ms | Cores per node | Per server machine | Per client machine | Steal, % |")
	fmt.Fprintln(output, "| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |")
	for _, m := range measurements {
		for _, p := range m.phases {
			servers, clients := computeUsage(m.serverSamples, p), computeUsage(m.clientSamples, p)
			fmt.Fprintf(output, "| %s | %d | %s | %d | %s | %s | %.2f | %.2f | %.2f | %.1f |\n", m.name, p.rate, p.name,
				p.acknowledgedCount/(p.endTime-p.startTime),
				formatLatency(p.latencies.AppendLatency.Latency), formatLatency(p.latencies.AppendToReaderLatency.Latency),
				servers.nodeCores, servers.machineCores, clients.machineCores, servers.stealPercent)
		}
	}
}

func formatLatency(l bench.Latency) string {
	if l.SampleCount == 0 {
		return "-"
	}
	return fmt.Sprintf("%.1f / %.1f / %.1f / %.0f", float64(l.P50Micros)/1000, float64(l.P99Micros)/1000, float64(l.P999Micros)/1000, float64(l.MaxMicros)/1000)
}

func writeLoads(output io.Writer, measurements []*measurement) {
	fmt.Fprintln(output, "\n| System | Appends/s | Acknowledged | Failed sends | Check |\n| --- | --- | --- | --- | --- |")
	for _, m := range measurements {
		for _, report := range m.reports {
			outcome := "passed"
			if !report.Check.HasPassed {
				outcome = fmt.Sprint("FAILED: ", report.Check.ViolationCounts)
			}
			fmt.Fprintf(output, "| %s | %d | %d | %d | %s |\n", m.name, report.OfferedRecordsPerSecond, report.Check.AcknowledgedCount, report.Check.FailedSendCount, outcome)
		}
	}
}

func writeRebuilds(output io.Writer, measurements []*measurement) {
	fmt.Fprintln(output, "\n| System | Node | GB | Drain, s | Stop and wipe, s | Start and refill, s | Rebuild, s | Ended in its phase |")
	fmt.Fprintln(output, "| --- | --- | --- | --- | --- | --- | --- | --- |")
	for _, m := range measurements {
		for _, r := range m.rebuilds {
			isInPhase := slices.ContainsFunc(m.phases, func(p *phase) bool { return p.name == "churn" && p.includesTime(r.times["balanced"]) })
			fmt.Fprintf(output, "| %s | %s | %.2f | %s | %s | %s | %s | %t |\n", m.name, r.nodeName, r.byteCount/1e9,
				r.formatDuration("draining", "drained"), r.formatDuration("drained", "started"),
				r.formatDuration("started", "balanced"), r.formatDuration("draining", "balanced"), isInPhase)
		}
	}
}
