// Summary prints Markdown tables of the measurements of compare.sh.
//
// Usage: summary [-plot FILE] [-append-limit DURATION] [-copy-limit BYTES_PER_SECOND] OUTPUT_DIRECTORY...
//
// Directories with the same last component are the machines of one measurement, which it names.
package main

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/churnlog/churnlog/internal/tool/bench"
	"github.com/churnlog/churnlog/internal/tool/timing"
)

func main() {
	plotFile := flag.String("plot", "", "SVG file for the append latency before and during the rebuilds of each measurement")
	var limits timing.Limits
	flag.DurationVar(&limits.AppendTime, "append-limit", 0, "least time of an append on these machines")
	flag.Int64Var(&limits.CopyBytesPerSecond, "copy-limit", 0, "most bytes per second that one machine can receive and store")
	flag.Parse()
	if err := writeSummary(os.Stdout, *plotFile, limits, flag.Args()); err != nil {
		fmt.Fprintln(os.Stderr, "summary:", err)
		os.Exit(1)
	}
}

// writeSummary omits what it cannot read, and returns those errors at the end.
func writeSummary(output io.Writer, plotFile string, limits timing.Limits, directories []string) error {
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
	for _, m := range measurements {
		if m.timings.Limits = limits; len(m.timings.Samples) > 0 {
			fmt.Fprintf(output, "\nWhere the time of %s went:\n\n%s", m.name, m.timings.FormatMarkdown())
		}
	}
	if plotFile != "" {
		errs = append(errs, os.WriteFile(plotFile, renderRebuilds(measurements), 0o644))
	}
	return errors.Join(errs...)
}

func writeHeader(output io.Writer, columns ...string) {
	fmt.Fprintf(output, "\n| %s |\n%s|\n", strings.Join(columns, " | "), strings.Repeat("| --- ", len(columns)))
}

func writePhases(output io.Writer, measurements []*measurement) {
	writeHeader(output, "System", "Appends/s", "Phase", "Acknowledged/s", "Append p50 / p99 / p99.9 / max, ms", "Reader, ms",
		"Cores per node, mean / max", "Cores per server / client machine", "Steal, %", "TCP segments / context switches / disk writes per s and server", "Copied, GB",
		"Append p99.9 of the median / worst client machine, ms")
	for _, m := range measurements {
		for _, p := range m.phases {
			servers, clients := computeUsage(m.serverSamples, p), computeUsage(m.clientSamples, p)
			fmt.Fprintf(output, "| %s | %d | %s | %d | %s | %s | %.2f / %.2f | %.2f / %.2f | %.1f | %.0f / %.0f / %.0f | %s | %s |\n", m.name, p.rate, p.name,
				p.acknowledgedCount/(p.endTime-p.startTime),
				formatLatency(p.latencies.AppendLatency.Latency), formatLatency(p.latencies.AppendToReaderLatency.Latency),
				servers.nodeCores, servers.maxNodeCores, servers.machineCores, clients.machineCores, servers.stealPercent,
				servers.segmentRate, servers.switchRate, servers.writeRate, formatPositive("%.1f", p.copiedBytes/1e9), formatShareTails(p.shareTailMicros))
		}
	}
}

func formatShareTails(sortedMicros []int64) string {
	if len(sortedMicros) == 0 {
		return "-"
	}
	return fmt.Sprintf("%.1f / %.1f", float64(sortedMicros[len(sortedMicros)/2])/1000, float64(slices.Max(sortedMicros))/1000)
}

func formatLatency(l bench.Latency) string {
	if l.SampleCount == 0 {
		return "-"
	}
	return fmt.Sprintf("%.1f / %.1f / %.1f / %.0f", float64(l.P50Micros)/1000, float64(l.P99Micros)/1000, float64(l.P999Micros)/1000, float64(l.MaxMicros)/1000)
}

func writeLoads(output io.Writer, measurements []*measurement) {
	writeHeader(output, "System", "Appends/s", "Acknowledged", "Failed sends", "Check")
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
	writeHeader(output, "System", "Node", "GB", "Drain, s", "Drain, MB/s", "Stop, wipe and join, s", "Until balanced, s", "Rebuild, s", "Refill", "Append p50 / p99 / p99.9 / max, ms")
	for _, m := range measurements {
		for _, r := range m.rebuilds {
			drainSeconds := r.getSeconds("draining", "drained")
			fmt.Fprintf(output, "| %s | %s | %.2f | %s | %s | %s | %s | %s | %s | %s |\n", m.name, r.nodeName, r.byteCount/1e9,
				formatPositive("%.1f", drainSeconds), formatPositive("%.0f", r.byteCount/1e6/drainSeconds),
				formatPositive("%.1f", r.getSeconds("drained", "joined")), formatPositive("%.1f", r.getSeconds("joined", "balanced")),
				formatPositive("%.1f", r.getEndTime()-r.times["draining"]),
				r.formatRefill(), formatLatency(r.appendLatency))
		}
	}
}

// formatPositive prints a hyphen for a value that was not measured.
func formatPositive(format string, value float64) string {
	if value > 0 {
		return fmt.Sprintf(format, value)
	}
	return "-"
}
