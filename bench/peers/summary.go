package main

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
)

// column shows the median over the rounds of each round's highest value.
type column struct {
	title    string
	workload string
	// offeredRate selects one step of the ladder, unless it is 0.
	offeredRate int
	getValue    func(*result) float64
}

// formatSummary returns less than 2,000 characters, whatever the numbers of rates and rounds.
func formatSummary(o *options, results []result) string {
	var text strings.Builder
	fmt.Fprintf(&text, "\n%d nodes, %d groups of %d, %d-byte values, TLS %t, medians of %d rounds; us is CPU time per append\n",
		nodeCount, o.load.PartitionCount, replicaCount, o.load.ValueBytes, o.usesTLS, o.roundCount)
	writeTable := func(title string, columns ...column) {
		writer := tabwriter.NewWriter(&text, 0, 0, 1, ' ', 0)
		fmt.Fprint(writer, "\n", title)
		for _, column := range columns {
			fmt.Fprint(writer, "\t", column.title)
		}
		for _, name := range o.systemNames {
			fmt.Fprint(writer, "\n", name)
			for _, column := range columns {
				fmt.Fprint(writer, "\t", column.formatCell(results, name))
			}
		}
		fmt.Fprintln(writer)
		writer.Flush()
	}
	writeTable("Appends/s",
		column{fmt.Sprintf("p99<=%dms", maxP99Millis), ladderWorkload, 0, (*result).getRateWithinLimit},
		column{"highest", ladderWorkload, 0, (*result).getAchievedRate},
		column{"idle_%", idleWorkload, 0, (*result).getNodeCPUPercent},
		column{"idle_MiB", idleWorkload, 0, (*result).getResidentMiB})
	rate := findCommonRate(o.rates, results)
	writeTable(fmt.Sprintf("At %d/s", rate),
		column{"p50_ms", ladderWorkload, rate, (*result).getP50Millis},
		column{"p99", ladderWorkload, rate, (*result).getP99Millis},
		column{"p99.9", ladderWorkload, rate, (*result).getP999Millis},
		column{"server_us", ladderWorkload, rate, (*result).getServerMicrosPerAppend},
		column{"client_us", ladderWorkload, rate, (*result).getClientMicrosPerAppend})
	writeTable("Worst delay, ms",
		column{"crash", crashWorkload, 0, (*result).getMaxMillis},
		column{"failed", crashWorkload, 0, (*result).getFailedSendCount},
		column{"replace", replaceWorkload, 0, (*result).getMaxMillis},
		column{"failed", replaceWorkload, 0, (*result).getFailedSendCount},
		column{"replace_s", replaceWorkload, 0, (*result).getDurationSeconds})
	return text.String()
}

// findCommonRate returns the highest of rates that saturated no system, or the lowest.
func findCommonRate(rates []int, results []result) int {
	endIndex := len(rates)
	for _, r := range results {
		if r.workload == ladderWorkload && r.isSaturated() {
			endIndex = min(endIndex, slices.Index(rates, r.offeredRate))
		}
	}
	return rates[max(endIndex-1, 0)]
}

func (c column) formatCell(results []result, systemName string) string {
	maxima := map[int]float64{} // by round
	for _, r := range results {
		if r.systemName == systemName && r.workload == c.workload && (c.offeredRate == 0 || r.offeredRate == c.offeredRate) {
			maxima[r.round] = max(maxima[r.round], c.getValue(&r))
		}
	}
	if len(maxima) == 0 {
		return "-"
	}
	values := slices.Sorted(maps.Values(maxima))
	median, precision := (values[(len(values)-1)/2]+values[len(values)/2])/2, 0
	if median > 0 && median < 10 {
		precision = 1
	}
	return strconv.FormatFloat(median, 'f', precision, 64)
}
