package demo

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/service/verify"
	"github.com/churnlog/churnlog/internal/tool/bench"
	"github.com/churnlog/churnlog/internal/tool/timing"
)

// Report is the result of a run. A part that the run did not complete is nil.
type Report struct {
	HasPassed    bool          `json:"passed"`
	NodeCount    int           `json:"node_count"`
	ReplicaCount int           `json:"replica_count"`
	WithoutChurn *bench.Report `json:"without_churn"`
	WithChurn    *bench.Report `json:"with_churn"`
	Rebuilds     []Rebuild     `json:"rebuilds"`
	// ChangeInProgressPercent is the sampled share of WithChurn in which a group had an open move.
	ChangeInProgressPercent int            `json:"change_in_progress_percent"`
	Verification            *verify.Report `json:"verification"`
	// Comparison needs Config.HistoryBytes, and StoreTraffic needs Config.LocalRetention.
	Comparison   *Comparison   `json:"comparison,omitempty"`
	StoreTraffic *StoreTraffic `json:"store_traffic,omitempty"`
	// Timings is nil without Config.RecordsTimings.
	Timings *timing.Run `json:"-"`
}

// Rebuild describes the replacement of one incarnation of a node by the next.
type Rebuild struct {
	NodeName  string          `json:"node_name"`
	OldNodeID identity.NodeID `json:"old_node_id"`
	NewNodeID identity.NodeID `json:"new_node_id"`
	// ReplicaCount and DrainedBytes are what the node held before, RefilledBytes afterwards.
	ReplicaCount  int   `json:"replica_count"`
	DrainedBytes  int64 `json:"drained_bytes"`
	RefilledBytes int64 `json:"refilled_bytes"`

	DrainMillis int64 `json:"drain_ms"`
	// RejoinMillis covers the removal, the exit, the wipe, the start and the join.
	RejoinMillis int64 `json:"rejoin_ms"`
	// RefillMillis runs from the join until the next node is drained, and is then no part of
	// TotalMillis. If no drain follows at once, it ends when the cluster is balanced.
	RefillMillis int64 `json:"refill_ms"`
	TotalMillis  int64 `json:"total_ms"`
}

// measurement is one of the two loads.
type measurement struct {
	*bench.Report
	label, figurePrefix string
}

func (r *Report) listMeasurements() []measurement {
	return slices.DeleteFunc([]measurement{
		{r.WithoutChurn, "without churn", "steady"},
		{r.WithChurn, "with churn", "churn"},
	}, func(m measurement) bool { return m.Report == nil })
}

// ListSections returns the measurements for bench.RenderHTML.
func (r *Report) ListSections() (sections []bench.Section) {
	for _, m := range r.listMeasurements() {
		sections = append(sections, bench.Section{Title: "Append latency " + m.label, Report: m.Report})
	}
	return sections
}

// summarizeRebuilds returns a Rebuild whose sizes and times each have the given rank,
// from 0 for the lowest, among those of all rebuilds.
func (r *Report) summarizeRebuilds(rank int) Rebuild {
	selectValue := func(getValue func(Rebuild) int64) int64 {
		values := make([]int64, len(r.Rebuilds))
		for index, rebuild := range r.Rebuilds {
			values[index] = getValue(rebuild)
		}
		slices.Sort(values)
		return values[rank]
	}
	return Rebuild{
		DrainedBytes:  selectValue(func(rebuild Rebuild) int64 { return rebuild.DrainedBytes }),
		RefilledBytes: selectValue(func(rebuild Rebuild) int64 { return rebuild.RefilledBytes }),
		DrainMillis:   selectValue(func(rebuild Rebuild) int64 { return rebuild.DrainMillis }),
		RejoinMillis:  selectValue(func(rebuild Rebuild) int64 { return rebuild.RejoinMillis }),
		RefillMillis:  selectValue(func(rebuild Rebuild) int64 { return rebuild.RefillMillis }),
		TotalMillis:   selectValue(func(rebuild Rebuild) int64 { return rebuild.TotalMillis }),
	}
}

// FormatText returns the report for a terminal, without the findings of Verification.
func (r *Report) FormatText() string {
	measurements := r.listMeasurements()
	if len(measurements) == 0 {
		return ""
	}
	var text strings.Builder
	writeLatencies(&text, "Append latency, ms", measurements, func(m measurement) bench.Latency { return m.AppendLatency })
	if r.WithoutChurn.ReaderCount > 0 {
		writeLatencies(&text, "Append to reader, ms", measurements, func(m measurement) bench.Latency { return m.AppendToReaderLatency })
	}
	fmt.Fprintf(&text, "Cluster   %d nodes, %d partitions of %d replicas\n", r.NodeCount, len(r.WithoutChurn.Partitions), r.ReplicaCount)
	if len(r.Rebuilds) > 0 {
		median := r.summarizeRebuilds(len(r.Rebuilds) / 2)
		fmt.Fprintf(&text, "Churn     %d rebuilds, median %s for %s; replicas were moving %d%% of the time\n",
			len(r.Rebuilds), formatMillis(median.TotalMillis), humanize.IBytes(uint64(median.DrainedBytes)), r.ChangeInProgressPercent)
	}
	if c := r.Comparison; c != nil {
		writeRebuild(&text, "with all records local:", c.Local)
		writeRebuild(&text, "with remote storage:", c.Remote)
	}
	for _, m := range measurements {
		writeCheck(&text, m)
	}
	if r.Verification != nil {
		fmt.Fprintf(&text, "Replicas  %s\n", r.Verification.FormatSummary())
	}
	return text.String()
}

func writeLatencies(text *strings.Builder, title string, measurements []measurement, getLatency func(measurement) bench.Latency) {
	fmt.Fprintf(text, "%-20s %9s %9s %9s %9s\n", title, "p50", "p99", "p99.9", "max")
	for _, m := range measurements {
		latency := getLatency(m)
		fmt.Fprintf(text, "  %-18s %9.2f %9.2f %9.2f %9.2f\n", m.label,
			float64(latency.P50Micros)/1e3, float64(latency.P99Micros)/1e3, float64(latency.P999Micros)/1e3, float64(latency.MaxMicros)/1e3)
	}
	text.WriteString("\n")
}

func writeRebuild(text *strings.Builder, label string, rebuild Rebuild) {
	fmt.Fprintf(text, "Rebuild   %-23s drained %s in %s, refilled %s in %s\n", label,
		humanize.IBytes(uint64(rebuild.DrainedBytes)), formatMillis(rebuild.DrainMillis), humanize.IBytes(uint64(rebuild.RefilledBytes)), formatMillis(rebuild.RefillMillis))
}

func writeCheck(text *strings.Builder, m measurement) {
	result := "FAILED"
	if m.Check.HasPassed {
		result = "passed"
	}
	fmt.Fprintf(text, "Records   %s %s: %s acknowledged at %s/s, %s reads checked, %d failed sends\n", result, m.label,
		humanize.Comma(m.Check.AcknowledgedCount), humanize.Comma(m.AchievedRecordsPerSecond), humanize.Comma(m.Check.ReadCount), m.Check.FailedSendCount)
	for _, violation := range m.Check.Violations {
		fmt.Fprintf(text, "  %s: %s\n", violation.Kind, violation.Message)
	}
}

func formatMillis(millis int64) string { return fmt.Sprintf("%.1f s", float64(millis)/1e3) }
