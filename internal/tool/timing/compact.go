package timing

import (
	"fmt"
	"slices"
	"strings"

	"github.com/churnlog/churnlog/internal/base/stage"
)

const (
	// maxCompactBytes leaves room for a few more lines in an output of 2,000 characters.
	maxCompactBytes = 1500
	// minCompactShare is the part of a latency below which the compact form omits a stage.
	minCompactShare = 0.08
)

// compactLine is dropped before all lines of a lower rank.
type compactLine struct {
	rank int
	text string
}

// FormatCompact returns the main figures of FormatMarkdown in at most 1,500 bytes. It drops
// details first, and those of earlier phases before later ones.
func (r *Run) FormatCompact() string {
	lines := []compactLine{{0, "ms p50/p99/p99.9/max; nodes median/highest; steps half/90%/last"}}
	if r.Limits.AppendTime > 0 {
		lines[0].text += "; append limit " + formatNumber(1e3*r.Limits.AppendTime.Seconds())
	}
	for _, s := range r.summarizePhases() {
		lines = append(lines, r.listCompactLines(s)...)
	}
	for {
		var text strings.Builder
		droppedIndex := 0
		for index, line := range lines {
			text.WriteString(line.text + "\n")
			if line.rank > lines[droppedIndex].rank {
				droppedIndex = index
			}
		}
		if text.Len() <= maxCompactBytes {
			return text.String()
		}
		lines = slices.Delete(lines, droppedIndex, droppedIndex+1)
	}
}

func (r *Run) listCompactLines(s *phaseSummary) (lines []compactLine) {
	addLine := func(rank int, format string, arguments ...any) {
		lines = append(lines, compactLine{rank, fmt.Sprintf(format, arguments...)})
	}
	join := func(numbers []string) string { return strings.Join(numbers, "/") }
	addLine(1, "%.20s %.0fs: append %s reader %s", s.Name, s.EndTime.Sub(s.StartTime).Seconds(), join(formatClientLatency(s.Appends)), join(formatClientLatency(s.Reads)))
	for _, steps := range summarizeSteps(&s.Phase, r.Steps) {
		addLine(2, " %d %s %s s, %s MB, limit %s", steps.count, steps.kind, join(formatNumbers(1, steps.seconds.median, steps.seconds.p90, steps.seconds.highest)),
			formatNumber(steps.bytes.median/1e6), formatLimit(r.getStepLimit(&steps)))
	}
	if len(s.byNode) == 0 {
		return lines
	}
	addLine(2, " in node: produce %s fetch %s", join(s.formatNodeLatency(stage.Produce)), join(s.formatNodeLatency(stage.Fetch)))
	for _, class := range requestClasses {
		addLine(3, " %s %s", class.shortName, describeStages(new(s.all.requests[stage.Produce].ComputeMean(class.lower, class.upper)), minCompactShare))
	}
	addLine(5, " fetch 1%% %s", describeStages(new(s.all.requests[stage.Fetch].ComputeMean(0.99, 1)), minCompactShare))
	var usage, activities []string
	for _, row := range usageRows {
		if values := s.spreadOverNodes(row.getValue); row.shortName != "" && values.highest > 0 {
			usage = append(usage, row.shortName+" "+join(formatNumbers(1, values.median, values.highest)))
		}
	}
	addLine(4, " %s", strings.Join(usage, " "))
	for _, share := range s.listActivityShares() {
		activities = append(activities, fmt.Sprintf("%s %.0f(%.0f)", share.activity, 100*share.tailShare, 100*share.timeShare))
	}
	node := s.findTailNode()
	addLine(4, " %% of .1%%(of all): %.20s %.0f(%.0f) %s", node.name, 100*node.tailShare, 100*node.allShare, strings.Join(activities, " "))
	for index, request := range s.listIncidents(stage.Produce, 2) {
		addLine(6+index, " worst @%.1fs %.20s %.30s %s; %s", request.StartTime.Sub(s.StartTime).Seconds(), request.nodeName, request.describePartition(),
			describeStages(request.Seconds, minCompactShare), request.describeActivities())
	}
	return lines
}
