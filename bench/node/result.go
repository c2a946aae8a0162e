//go:build linux

package main

import (
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// result is that of one workload whose records have passed the check.
type result struct {
	usage
	name                 string
	latencies            *hdrhistogram.Histogram // in microseconds
	replayBytesPerSecond float64
	// leaderCount is the number of nodes that led a partition.
	leaderCount int
}

// printResults prints the costs, which are sums over all servers, and then the rates.
func printResults(output io.Writer, o *options, results []result) {
	fmt.Fprintf(output, "%s nodes=%d cores=%d independent=%t tls=%t readers=%d\n", o.system, o.nodeCount, o.coresPerNode, o.isIndependent, o.usesTLS, o.readerCount)
	table := tabwriter.NewWriter(output, 0, 0, 1, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "workload\tleaders\ts\tclient_cores\tserver_cores\tcpu_us/req\tcpu_ns/B\tallocs/req\talloc_B/B\tsyscalls/req\tsyscalls/MB\t")
	for _, r := range results {
		seconds, cpuSeconds := r.elapsedTime.Seconds(), r.serverCPUTime.Seconds()
		fmt.Fprintf(table, "%s\t%d\t%.1f\t%.1f\t%.3g\t%s\t%s\t%s\t%s\t%s\t%s\t\n", r.name, r.leaderCount, seconds, r.clientCPUTime.Seconds()/seconds, cpuSeconds/seconds,
			formatRatio(cpuSeconds*1e6, r.requestCount), formatRatio(cpuSeconds*1e9, r.producedBytes),
			formatRatio(r.allocationCount, r.requestCount), formatRatio(r.allocatedBytes, r.producedBytes),
			formatRatio(r.systemCallCount, r.requestCount), formatRatio(r.systemCallCount, r.producedBytes/1e6))
	}
	table.Flush()
	fmt.Fprintln(table, "workload\tp50_ms\tp99_ms\treplay_MB/s\ttail_MB/s\trequests/s\tbatches/s\tMB/s\t")
	for _, r := range results {
		seconds := r.elapsedTime.Seconds()
		fmt.Fprintf(table, "%s\t%.3f\t%.1f\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t\n", r.name,
			float64(r.latencies.ValueAtQuantile(50))/1e3, float64(r.latencies.ValueAtQuantile(99))/1e3, r.replayBytesPerSecond/1e6,
			r.fetchedBytes/seconds/1e6, r.requestCount/seconds, r.batchCount/seconds, r.producedBytes/seconds/1e6)
	}
	table.Flush()
}

func formatRatio(numerator, denominator float64) string {
	if numerator == 0 || denominator == 0 {
		return "-"
	}
	return fmt.Sprintf("%.2f", numerator/denominator)
}
