package timing

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/base/stage"
	"github.com/churnlog/churnlog/internal/tool/bench"
)

// listedRequestCount is the number of slowest requests that FormatMarkdown lists per phase and kind.
const listedRequestCount = 5

// Limits are those of the hardware. A zero field is unknown.
type Limits struct {
	// AppendTime is the least time of an append: two round trips and an fsync.
	AppendTime time.Duration
	// CopyBytesPerSecond is the highest rate at which one node can receive and store files.
	CopyBytesPerSecond int64
}

// Run is all that was recorded of one run.
type Run struct {
	Phases  []Phase
	Samples []Sample
	Steps   []Step
	Limits  Limits
}

// requestClass is a range of quantiles of the latency.
type requestClass struct {
	name, shortName string
	lower, upper    float64
}

var requestClasses = []requestClass{{"typical", "typ", 0.4, 0.6}, {"slowest 1%", "1%", 0.99, 1}, {"slowest 0.1%", ".1%", tailQuantile, 1}}

// usageRow is one measure of what a node did. shortName is empty if the compact form omits it.
type usageRow struct {
	name, shortName string
	getValue        func(*totals) float64
}

var usageRows = []usageRow{
	{"Computing: user time, % of a core", "user", func(t *totals) float64 { return 100 * t.getRate(admin.UserSeconds) }},
	{"Sending and writing: system time, % of a core", "sys", func(t *totals) float64 { return 100 * t.getRate(admin.SystemSeconds) }},
	{"Waiting for a core, % of one", "runq", func(t *totals) float64 { return 100 * t.getRate(admin.CoreWaitSeconds) }},
	{"Consensus loop busy, % of the time", "loop", func(t *totals) float64 { return 100 * t.getRate(admin.LoopBusySeconds) }},
	{"On disk: in a WAL sync, % of the time", "wal", func(t *totals) float64 { return 100 * t.getRate(admin.WALSyncSeconds) }},
	{"Machine idle, %", "", func(t *totals) float64 { return 100 * t.getMachineShare(admin.MachineIdleSeconds) }},
	{"Machine withheld by its host, %", "steal", func(t *totals) float64 { return 100 * t.getMachineShare(admin.MachineStealSeconds) }},
	{"WAL sync, mean ms", "syncms", func(t *totals) float64 {
		return 1e3 * divide(t.counters[admin.WALSyncSeconds], t.counters[admin.WALSyncCount])
	}},
	{"WAL sync, mean ms in the worst sample", "worstsync", func(t *totals) float64 { return 1e3 * t.maxSyncSeconds }},
	{"Sent, MB/s", "", func(t *totals) float64 { return t.getRate(admin.SentBytes) / 1e6 }},
	{"Written, MB/s", "", func(t *totals) float64 { return t.getRate(admin.WrittenBytes) / 1e6 }},
	{"Of that copied from other nodes, MB/s", "", func(t *totals) float64 { return t.getRate(admin.CopiedBytes) / 1e6 }},
}

func (r *Run) summarizePhases() (summaries []*phaseSummary) {
	for _, phase := range r.Phases {
		summaries = append(summaries, summarizePhase(phase, r.Samples))
	}
	return summaries
}

// formatNumber keeps two or three significant digits, and at most two decimals.
func formatNumber(value float64) string {
	switch {
	case value >= 9.95 || value < 0.005:
		return strconv.FormatFloat(value, 'f', 0, 64)
	case value >= 0.995:
		return strconv.FormatFloat(value, 'f', 1, 64)
	default:
		return strconv.FormatFloat(value, 'f', 2, 64)
	}
}

func formatNumbers(factor float64, values ...float64) (texts []string) {
	for _, value := range values {
		texts = append(texts, formatNumber(factor*value))
	}
	return texts
}

// formatLimit returns a hyphen for an unknown limit.
func formatLimit(value float64) string {
	if value == 0 {
		return "-"
	}
	return formatNumber(value)
}

func formatClientLatency(l bench.Latency) []string {
	return formatNumbers(1e-3, float64(l.P50Micros), float64(l.P99Micros), float64(l.P999Micros), float64(l.MaxMicros))
}

// formatNodeLatency has the columns of formatClientLatency. The maximum is exact if that request was kept.
func (s *phaseSummary) formatNodeLatency(kind stage.Kind) []string {
	histogram := s.all.requests[kind].GetHistogram()
	maxSeconds := histogram.EstimateQuantile(1).Seconds()
	if len(s.slowest[kind]) > 0 {
		maxSeconds = s.slowest[kind][0].Seconds.GetLatency()
	}
	getSeconds := func(quantile float64) float64 { return min(histogram.EstimateQuantile(quantile).Seconds(), maxSeconds) }
	return formatNumbers(1e3, getSeconds(0.5), getSeconds(0.99), getSeconds(0.999), maxSeconds)
}

// describeStages lists the stages with at least minShare of the latency, in ms.
func describeStages(seconds *stage.Seconds, minShare float64) string {
	var parts []string
	for selected := range stage.Count {
		if !selected.IsIntentional() && seconds[selected] > 0 && seconds[selected] >= minShare*seconds.GetLatency() {
			parts = append(parts, selected.String()+" "+formatNumber(1e3*seconds[selected]))
		}
	}
	return strings.Join(parts, ", ")
}

func (r *slowRequest) describePartition() string {
	if r.Topic == "" {
		return "-"
	}
	return fmt.Sprintf("%s/%d", r.Topic, r.Partition)
}

func (r *slowRequest) describeActivities() string {
	names := make([]string, len(r.Beside))
	for index, activity := range r.Beside {
		names[index] = string(activity)
	}
	return cmp.Or(strings.Join(names, " "), "-")
}

type markdown struct{ strings.Builder }

func (m *markdown) writeHeader(cells ...string) {
	m.WriteString("\n")
	m.writeRow(cells)
	m.WriteString(strings.Repeat("| --- ", len(cells)) + "|\n")
}

func (m *markdown) writeRow(parts ...[]string) {
	for _, cells := range parts {
		for _, cell := range cells {
			m.WriteString("| " + strings.ReplaceAll(cell, "|", `\|`) + " ")
		}
	}
	m.WriteString("|\n")
}

// FormatMarkdown returns the tables that docs/benchmark.md describes.
func (r *Run) FormatMarkdown() string {
	var m markdown
	summaries := r.summarizePhases()
	r.writeLatencies(&m, summaries)
	r.writeSteps(&m)
	if len(r.Samples) > 0 {
		writeStages(&m, summaries, stage.Produce)
		writeStages(&m, summaries, stage.Fetch)
		writeUsage(&m, summaries)
		writeTails(&m, summaries)
		writeSlowest(&m, summaries)
	}
	return strings.TrimPrefix(m.String(), "\n")
}

func (r *Run) writeLatencies(m *markdown, summaries []*phaseSummary) {
	m.writeHeader("Phase", "Latency, ms", "p50", "p99", "p99.9", "Worst", "Limit")
	limit := []string{formatLimit(1e3 * r.Limits.AppendTime.Seconds())}
	for _, s := range summaries {
		if s.Appends.SampleCount > 0 {
			m.writeRow([]string{s.Name, "Append, at the client"}, formatClientLatency(s.Appends), limit)
		}
		if s.Reads.SampleCount > 0 {
			m.writeRow([]string{s.Name, "Append to reader"}, formatClientLatency(s.Reads), limit)
		}
		for kind, label := range []string{"Produce, in the node", "Fetch, in the node"} {
			if len(s.all.requests[kind]) > 0 {
				m.writeRow([]string{s.Name, label}, s.formatNodeLatency(stage.Kind(kind)), []string{"-"})
			}
		}
	}
}

func (r *Run) getStepLimit(steps *stepSummary) float64 {
	return divide(steps.bytes.median, float64(r.Limits.CopyBytesPerSecond))
}

func (r *Run) writeSteps(m *markdown) {
	hasHeader := false
	for _, phase := range r.Phases {
		for _, steps := range summarizeSteps(&phase, r.Steps) {
			if !hasHeader {
				m.writeHeader("Phase", "Step, s", "Count", "Half", "90%", "Last", "Limit", "Median MB", "The last one")
				hasHeader = true
			}
			m.writeRow([]string{phase.Name, steps.kind, strconv.Itoa(steps.count)}, formatNumbers(1, steps.seconds.median, steps.seconds.p90, steps.seconds.highest),
				[]string{formatLimit(r.getStepLimit(&steps)), formatNumber(steps.bytes.median / 1e6), r.explainLastStep(&steps)})
		}
	}
}

// explainLastStep tells more work from a slower copy, and a slower copy from a starved machine.
func (r *Run) explainLastStep(steps *stepSummary) string {
	last := &steps.last
	explanation := last.NodeName
	if last.Bytes > 0 {
		explanation += fmt.Sprintf(": %s times the median bytes at %s times the median rate",
			formatNumber(divide(float64(last.Bytes), steps.bytes.median)), formatNumber(divide(last.getRate(), steps.medianRate)))
	}
	if node := summarizePhase(Phase{StartTime: last.StartTime, EndTime: last.StartTime.Add(last.Duration)}, r.Samples).byNode[last.NodeName]; node != nil {
		explanation += "; " + describeStarvation(node)
	}
	return explanation
}

func describeStarvation(node *totals) string {
	return fmt.Sprintf("it waited for %s%% of a core, with %s%% steal and WAL syncs of %s ms", formatNumber(100*node.getRate(admin.CoreWaitSeconds)),
		formatNumber(100*node.getMachineShare(admin.MachineStealSeconds)), formatNumber(1e3*divide(node.counters[admin.WALSyncSeconds], node.counters[admin.WALSyncCount])))
}

func writeStages(m *markdown, summaries []*phaseSummary, kind stage.Kind) {
	header := []string{"Phase", "Mean ms of " + kind.String(), "Latency"}
	for _, selected := range kind.ListStages() {
		header = append(header, selected.String())
	}
	m.writeHeader(header...)
	for _, s := range summaries {
		for _, class := range requestClasses {
			mean := s.all.requests[kind].ComputeMean(class.lower, class.upper)
			values := []float64{mean.GetLatency()}
			for _, selected := range kind.ListStages() {
				values = append(values, mean[selected])
			}
			m.writeRow([]string{s.Name, class.name}, formatNumbers(1e3, values...))
		}
	}
}

func writeUsage(m *markdown, summaries []*phaseSummary) {
	header := []string{"Median / 90% / highest node"}
	for _, s := range summaries {
		header = append(header, s.Name)
	}
	m.writeHeader(header...)
	for _, row := range usageRows {
		cells := []string{row.name}
		for _, s := range summaries {
			values := s.spreadOverNodes(row.getValue)
			cells = append(cells, strings.Join(formatNumbers(1, values.median, values.p90, values.highest), " / "))
		}
		m.writeRow(cells)
	}
}

func writeTails(m *markdown, summaries []*phaseSummary) {
	m.writeHeader("Phase", "The node with most of the slowest 0.1% of appends", "What ran beside those appends, and how much of the time")
	for _, s := range summaries {
		node := s.findTailNode()
		if node.name == "" {
			continue
		}
		var activities []string
		for _, share := range s.listActivityShares() {
			activities = append(activities, fmt.Sprintf("%s %.0f%% (%.0f%%)", share.activity, 100*share.tailShare, 100*share.timeShare))
		}
		m.writeRow([]string{
			s.Name,
			fmt.Sprintf("%s had %.0f%% of them and %.0f%% of all; %s", node.name, 100*node.tailShare, 100*node.allShare, describeStarvation(s.byNode[node.name])),
			fmt.Sprintf("Of %d: %s", len(s.listTailRequests()), cmp.Or(strings.Join(activities, ", "), "nothing")),
		})
	}
}

func writeSlowest(m *markdown, summaries []*phaseSummary) {
	m.writeHeader("Phase", "Slowest", "ms", "At, s", "Node", "Partition", "Stages", "Beside")
	for _, s := range summaries {
		for kind := range stage.KindCount {
			for _, request := range s.listIncidents(kind, listedRequestCount) {
				label := kind.String()
				if request.HasError {
					label += ", failed"
				}
				m.writeRow([]string{
					s.Name, label, formatNumber(1e3 * request.Seconds.GetLatency()), fmt.Sprintf("%.1f", request.StartTime.Sub(s.StartTime).Seconds()),
					request.nodeName, request.describePartition(), describeStages(request.Seconds, 0.05), request.describeActivities(),
				})
			}
		}
	}
}
