package bench

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
)

// Report is the result of a run. Except for Check, it excludes the warm-up.
// encoding/json produces its JSON form.
type Report struct {
	Parameters
	Share         Share `json:"share,omitzero"`
	ProducerCount int   `json:"producer_count"`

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
	// Timeline divides AppendLatency into seconds, and ReaderTimeline AppendToReaderLatency.
	Timeline       []SecondReport `json:"timeline"`
	ReaderTimeline []SecondReport `json:"reader_timeline"`
	// Intervals has the results of AddInterval.
	Intervals []IntervalReport `json:"intervals,omitempty"`
	Check     CheckReport      `json:"check"`
	// Events is for the caller of Run to fill, in the order of time.
	Events []Event `json:"events,omitempty"`
}

// Parameters are equal in all shares of a run.
type Parameters struct {
	// StartTime is the end of the warm-up.
	StartTime          time.Time `json:"start_time"`
	Topic              string    `json:"topic"`
	Seed               uint64    `json:"seed"`
	ValueBytes         int       `json:"value_bytes"`
	ReaderCount        int       `json:"reader_count"`
	HasBacklogReader   bool      `json:"has_backlog_reader"`
	UsesClientDefaults bool      `json:"uses_client_defaults"`
	// With several topics, the partitions of a Report are numbered through all of them.
	TopicCount    int  `json:"topic_count,omitempty"`
	ConsumerCount int  `json:"consumer_count,omitempty"`
	UsesGroups    bool `json:"uses_groups,omitempty"`
	// Options describes the linger, compression and bursts, if any are set.
	Options string `json:"options,omitempty"`
}

// Latency summarizes times that start at a record's intended send time.
// Percentiles have three significant digits, and the maximum is exact.
type Latency struct {
	SampleCount int64 `json:"sample_count"`
	P50Micros   int64 `json:"p50_us"`
	P99Micros   int64 `json:"p99_us"`
	P999Micros  int64 `json:"p999_us"`
	MaxMicros   int64 `json:"max_us"`
	// Histogram has the samples in microseconds, in HdrHistogram's compressed V2 encoding.
	Histogram string `json:"histogram,omitempty"`
}

// PartitionReport summarizes the acknowledged appends to one partition.
type PartitionReport struct {
	Partition        int32 `json:"partition"`
	RecordCount      int64 `json:"record_count"`
	MaxLatencyMicros int64 `json:"max_latency_us"`
}

func newPartitionReports(partitionCount int) []PartitionReport {
	partitions := make([]PartitionReport, partitionCount)
	for index := range partitions {
		partitions[index].Partition = int32(index)
	}
	return partitions
}

func findWorstPartition(partitions []PartitionReport) PartitionReport {
	return slices.MaxFunc(partitions, func(left, right PartitionReport) int {
		return cmp.Compare(left.MaxLatencyMicros, right.MaxLatencyMicros)
	})
}

// CheckReport is the result of checking every record, the warm-up's included.
type CheckReport struct {
	HasPassed         bool  `json:"passed"`
	AcknowledgedCount int64 `json:"acknowledged_count"`
	// ReadCount counts this run's records, summed over all readers.
	ReadCount int64 `json:"read_count"`
	// RereadCount counts the records that Config.Rereads checked again.
	RereadCount int64 `json:"reread_count"`
	// ForeignReadCount counts all other records, summed over all readers.
	ForeignReadCount int64 `json:"foreign_read_count"`
	// RepeatedReadCount counts the records that a consumer group received again after a rebalance.
	RepeatedReadCount int64 `json:"repeated_read_count,omitempty"`
	FailedSendCount   int64 `json:"failed_send_count"`
	FetchErrorCount   int64 `json:"fetch_error_count"`
	// ViolationCounts has the kinds that occurred, failed sends and fetch errors included.
	ViolationCounts map[ViolationKind]int64 `json:"violation_counts"`
	// Violations describes the first few of each kind.
	Violations []Violation `json:"violations"`
}

// GetError returns nil if the check passed, and otherwise an error that wraps ErrCheckFailed.
func (c *CheckReport) GetError() error {
	switch {
	case c.HasPassed:
		return nil
	case len(c.Violations) == 0:
		return ErrCheckFailed
	}
	return fmt.Errorf("%w, first with %s: %s", ErrCheckFailed, c.Violations[0].Kind, c.Violations[0].Message)
}

// FormatText returns the report for a terminal, without Partitions, Events and the timelines.
func (r *Report) FormatText() string {
	var text strings.Builder
	writeRow := func(label, format string, arguments ...any) {
		fmt.Fprintf(&text, "%-18s%s\n", label, fmt.Sprintf(format, arguments...))
	}
	writeRow("Workload", "%s, %d partitions, %s values, %.1f s measured",
		describeTopics(listTopics(r.Topic, r.TopicCount)), len(r.Partitions), humanize.IBytes(uint64(r.ValueBytes)), float64(r.DurationMillis)/1000)
	if r.Share.isPartial() {
		writeRow("Share", "%s of the partitions", r.Share)
	}
	writeRow("Clients", "%d producers, %s", r.ProducerCount, r.describeReaders())
	writeRow("Throughput", "%s records/s (%s/s) of %s offered", humanize.Comma(r.AchievedRecordsPerSecond),
		humanize.IBytes(uint64(r.AchievedBytesPerSecond)), humanize.Comma(r.OfferedRecordsPerSecond))
	writeRow("Append", "%s", r.AppendLatency)
	writeRow("Append to reader", "%s", r.AppendToReaderLatency)
	writeRow("Send lag", "%s", r.SendLag)
	writeRow("Worst delay", "%s on %s", formatMicros(r.WorstPartition.MaxLatencyMicros), r.describePartition(r.WorstPartition.Partition))
	for _, interval := range r.Intervals {
		writeRow("Interval", "%q, %d to %d s", interval.Name, interval.StartSecond, interval.EndSecond)
		writeRow("  Append", "%s", interval.AppendLatency)
		writeRow("  To reader", "%s", interval.AppendToReaderLatency)
	}
	writeRow("Check", "%s", r.Check.summarize())
	for _, violation := range r.Check.Violations {
		fmt.Fprintf(&text, "  %s: %s\n", violation.Kind, violation.Message)
	}
	return text.String()
}

func (r *Report) describeReaders() string {
	description := fmt.Sprintf("%d tailing readers", r.ReaderCount)
	if r.UsesGroups {
		description += fmt.Sprintf(" (consumer groups of %d members)", r.ConsumerCount)
	} else if r.ConsumerCount > 1 {
		description += fmt.Sprintf(" of %d consumers", r.ConsumerCount)
	}
	if r.Options != "" {
		description += ", " + r.Options
	}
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
	if c.RereadCount > 0 {
		counts += fmt.Sprintf(", %s records reread", humanize.Comma(c.RereadCount))
	}
	if c.RepeatedReadCount > 0 {
		counts += fmt.Sprintf(", %s repeated after rebalances", humanize.Comma(c.RepeatedReadCount))
	}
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
