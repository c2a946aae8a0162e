package bench

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// buildTestReport has a 1 s warm-up and 1 s of measurement at 8 records/s.
func buildTestReport() Report {
	workload := newTestWorkload()
	generator, appends := newGenerator(testRunID, 1, 1024), newAppendRecorder(workload)
	for sequence := range int64(16) {
		record, latency := generator.buildRecord(sequence), time.Millisecond
		record.Partition, record.Offset = int32(sequence%2), sequence/2
		switch sequence {
		case 0:
			latency = 900 * time.Millisecond
		case 15:
			latency = 1125 * time.Millisecond
		}
		appends.addOutcome(record, nil, workload.getDueTime(sequence)+latency)
	}
	appends.close(17)
	report := Report{
		Parameters: Parameters{Topic: "events", ValueBytes: 1024}, ProducerCount: 2, DurationMillis: 1000, OfferedRecordsPerSecond: 8,
		Check: workload.violations.buildReport(),
	}
	appends.fillReport(&report, 2*time.Second)
	return report
}

func TestReportAsJSON(t *testing.T) {
	report := buildTestReport()
	require.Regexp(t, "^HISTF", report.AppendLatency.Histogram)
	report.AppendLatency.Histogram = "HISTF"
	for index := range report.Timeline {
		report.Timeline[index].Histogram = ""
	}
	actual, err := json.Marshal(report)
	require.NoError(t, err)
	require.JSONEq(t, `{
		"start_time": "0001-01-01T00:00:00Z", "topic": "events", "seed": 0, "value_bytes": 1024, "producer_count": 2, "reader_count": 0,
		"has_backlog_reader": false, "uses_client_defaults": false, "duration_ms": 1000,
		"offered_records_per_second": 8, "achieved_records_per_second": 4, "achieved_bytes_per_second": 4096,
		"append_latency": {"sample_count": 8, "p50_us": 1000, "p99_us": 1125000, "p999_us": 1125000, "max_us": 1125000, "histogram": "HISTF"},
		"append_to_reader_latency": {"sample_count": 0, "p50_us": 0, "p99_us": 0, "p999_us": 0, "max_us": 0},
		"send_lag": {"sample_count": 0, "p50_us": 0, "p99_us": 0, "p999_us": 0, "max_us": 0},
		"worst_partition": {"partition": 1, "record_count": 4, "max_latency_us": 1125000},
		"partitions": [
			{"partition": 0, "record_count": 4, "max_latency_us": 1000},
			{"partition": 1, "record_count": 4, "max_latency_us": 1125000}],
		"timeline": [
			{"second": 0, "sample_count": 7, "p50_us": 1000, "p99_us": 1000, "p999_us": 1000, "max_us": 1000, "worst_partition": 0},
			{"second": 1, "sample_count": 0, "p50_us": 0, "p99_us": 0, "p999_us": 0, "max_us": 0, "worst_partition": 0},
			{"second": 2, "sample_count": 1, "p50_us": 1125000, "p99_us": 1125000, "p999_us": 1125000, "max_us": 1125000, "worst_partition": 1}],
		"reader_timeline": null,
		"check": {
			"passed": false, "acknowledged_count": 16, "read_count": 0, "reread_count": 0, "foreign_read_count": 0,
			"failed_send_count": 1, "fetch_error_count": 0, "violation_counts": {"failed_send": 1},
			"violations": [{"kind": "failed_send", "message": "1 records were not acknowledged before the timeout"}]}
	}`, string(actual))
}

func TestReportAsText(t *testing.T) {
	report := buildTestReport()
	require.Equal(t, `Workload          topic "events", 2 partitions, 1.0 KiB values, 1.0 s measured
Clients           2 producers, 0 tailing readers, tuned options
Throughput        4 records/s (4.0 KiB/s) of 8 offered
Append            p50 1.00 ms, p99 1125.00 ms, p99.9 1125.00 ms, max 1125.00 ms
Append to reader  no samples
Send lag          no samples
Worst delay       1125.00 ms on partition 1
Check             FAILED (1 failed_send): 16 records acknowledged, 0 reads checked
  failed_send: 1 records were not acknowledged before the timeout
`, report.FormatText())
}

func TestMergedHistogramSeparatesPercentiles(t *testing.T) {
	halves := [2]histogram{newHistogram(), newHistogram()}
	for index := range 2000 {
		halves[index%2].addSample(time.Duration(index+1) * time.Microsecond)
	}
	halves[0].addHistogram(halves[1])
	expected := Latency{SampleCount: 2000, P50Micros: 1000, P99Micros: 1980, P999Micros: 1998, MaxMicros: 2000}
	require.Equal(t, expected, halves[0].summarize())
}

func TestIntervalCoversTheSamplesThatEndedInIt(t *testing.T) {
	report := buildTestReport()
	for _, interval := range []Interval{{"steady", 0, 2}, {"all", 0, 60}, {"later", 3, 60}} {
		require.NoError(t, report.AddInterval(interval))
	}
	require.Contains(t, report.FormatText(), `Interval          "steady", 0 to 2 s
  Append          p50 1.00 ms, p99 1.00 ms, p99.9 1.00 ms, max 1.00 ms on partition 0
  To reader       no samples
Interval          "all", 0 to 60 s
  Append          p50 1.00 ms, p99 1125.00 ms, p99.9 1125.00 ms, max 1125.00 ms on partition 1
  To reader       no samples
Interval          "later", 3 to 60 s
  Append          no samples
`)
	require.ErrorContains(t, report.AddInterval(Interval{"empty", 2, 2}), `"empty" is from 2 s to 2 s`)

	page, err := RenderHTML("", "", Section{Report: &report})
	require.NoError(t, err)
	require.Contains(t, string(page), `d="M0.0 0H640.0V260H0.0z"`)
	require.Contains(t, string(page), ">steady</text>")
}
