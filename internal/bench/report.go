package bench

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
)

// Report is the result of a run. Except for Check, it excludes the warm-up.
// encoding/json produces its JSON form.
type Report struct {
	Topic              string `json:"topic"`
	Seed               uint64 `json:"seed"`
	ValueBytes         int    `json:"value_bytes"`
	ProducerCount      int    `json:"producer_count"`
	ReaderCount        int    `json:"reader_count"`
	HasBacklogReader   bool   `json:"has_backlog_reader"`
	UsesClientDefaults bool   `json:"uses_client_defaults"`

	DurationMillis          int64 `json:"duration_ms"`
	OfferedRecordsPerSecond int64 `json:"offered_records_per_second"`
	// AchievedRecordsPerSecond is the rate of acknowledgements from the end of the
	// warm-up to the last one, so an overloaded cluster shows its saturation rate.
	AchievedRecordsPerSecond int64 `json:"achieved_records_per_second"`
	// AchievedBytesPerSecond counts values only.
	AchievedBytesPerSecond int64 `json:"achieved_bytes_per_second"`

	// AppendLatency ends at the acknowledgement.
	AppendLatency Latency `json:"append_latency"`
	// AppendToReaderLatency has one sample per record and tailing reader.
	AppendToReaderLatency Latency `json:"append_to_reader_latency"`
	// SendLag ends when a client has accepted the record. It is the part of the
	// other latencies that a late generator or a full client buffer causes.
	SendLag Latency `json:"send_lag"`

	// WorstPartition is the element of Partitions with the highest latency.
	WorstPartition PartitionReport   `json:"worst_partition"`
	Partitions     []PartitionReport `json:"partitions"`
	Timeline       []SecondReport    `json:"timeline"`
	Check          CheckReport       `json:"check"`
}

// Latency summarizes times that start at a record's intended send time.
// Percentiles have three significant digits, and the maximum is exact.
type Latency struct {
	SampleCount int64 `json:"sample_count"`
	P50Micros   int64 `json:"p50_us"`
	P99Micros   int64 `json:"p99_us"`
	P999Micros  int64 `json:"p999_us"`
	MaxMicros   int64 `json:"max_us"`
}

// PartitionReport summarizes the acknowledged appends to one partition.
type PartitionReport struct {
	Partition        int32 `json:"partition"`
	RecordCount      int64 `json:"record_count"`
	MaxLatencyMicros int64 `json:"max_latency_us"`
}

// SecondReport summarizes the appends that were acknowledged in one second.
type SecondReport struct {
	// Second counts from 0 at the end of the warm-up.
	Second           int   `json:"second"`
	RecordCount      int64 `json:"record_count"`
	MaxLatencyMicros int64 `json:"max_latency_us"`
}

// CheckReport is the result of checking every record, the warm-up's included.
type CheckReport struct {
	HasPassed         bool  `json:"passed"`
	AcknowledgedCount int64 `json:"acknowledged_count"`
	// ReadCount counts this run's records, summed over all readers.
	ReadCount int64 `json:"read_count"`
	// ForeignReadCount counts all other records, summed over all readers.
	ForeignReadCount int64 `json:"foreign_read_count"`
	FailedSendCount  int64 `json:"failed_send_count"`
	FetchErrorCount  int64 `json:"fetch_error_count"`
	// ViolationCounts has the kinds that occurred, failed sends and fetch errors included.
	ViolationCounts map[ViolationKind]int64 `json:"violation_counts"`
	// Violations describes the first few of each kind.
	Violations []Violation `json:"violations"`
}

// WriteText writes the report for a terminal, without Partitions and Timeline.
func (r *Report) WriteText(output io.Writer) error {
	var text strings.Builder
	writeRow := func(label, format string, arguments ...any) {
		fmt.Fprintf(&text, "%-18s%s\n", label, fmt.Sprintf(format, arguments...))
	}
	writeRow("Workload", "topic %q, %d partitions, %s values, %.1f s measured",
		r.Topic, len(r.Partitions), humanize.IBytes(uint64(r.ValueBytes)), float64(r.DurationMillis)/1000)
	writeRow("Clients", "%s", r.describeClients())
	writeRow("Throughput", "%s records/s (%s/s) of %s offered", humanize.Comma(r.AchievedRecordsPerSecond),
		humanize.IBytes(uint64(r.AchievedBytesPerSecond)), humanize.Comma(r.OfferedRecordsPerSecond))
	writeRow("Append", "%s", r.AppendLatency)
	writeRow("Append to reader", "%s", r.AppendToReaderLatency)
	writeRow("Send lag", "%s", r.SendLag)
	writeRow("Worst delay", "%s on partition %d", formatMicros(r.WorstPartition.MaxLatencyMicros), r.WorstPartition.Partition)
	writeRow("Check", "%s", r.Check.summarize())
	for _, violation := range r.Check.Violations {
		fmt.Fprintf(&text, "  %s: %s\n", violation.Kind, violation.Message)
	}
	_, err := io.WriteString(output, text.String())
	return err
}

func (r *Report) describeClients() string {
	description := fmt.Sprintf("%d producers, %d tailing readers", r.ProducerCount, r.ReaderCount)
	if r.HasBacklogReader {
		description += ", 1 backlog reader"
	}
	if r.UsesClientDefaults {
		return description + ", default options"
	}
	return description + ", tuned options"
}

// String returns the percentiles and the maximum in milliseconds.
func (l Latency) String() string {
	if l.SampleCount == 0 {
		return "no samples"
	}
	return fmt.Sprintf("p50 %s, p99 %s, p99.9 %s, max %s",
		formatMicros(l.P50Micros), formatMicros(l.P99Micros), formatMicros(l.P999Micros), formatMicros(l.MaxMicros))
}

func (c *CheckReport) summarize() string {
	counts := fmt.Sprintf("%s records acknowledged, %s reads checked",
		humanize.Comma(c.AcknowledgedCount), humanize.Comma(c.ReadCount))
	if c.HasPassed {
		return "passed: " + counts
	}
	var kinds []string
	for _, kind := range slices.Sorted(maps.Keys(c.ViolationCounts)) {
		kinds = append(kinds, fmt.Sprintf("%s %s", humanize.Comma(c.ViolationCounts[kind]), kind))
	}
	return fmt.Sprintf("FAILED (%s): %s", strings.Join(kinds, ", "), counts)
}

func formatMicros(micros int64) string { return fmt.Sprintf("%.2f ms", float64(micros)/1000) }
