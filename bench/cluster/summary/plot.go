package main

import (
	"slices"
	"strings"
	"time"

	"github.com/churnlog/churnlog/internal/tool/bench"
)

// renderRebuilds plots each measurement's first churn phase and the phase before it, with a mark at each drain.
func renderRebuilds(measurements []*measurement) []byte {
	var sections []bench.Section
	for _, m := range measurements {
		index := slices.IndexFunc(m.phases, func(p *phase) bool { return strings.HasSuffix(p.name, "churn") })
		if index < 1 {
			continue
		}
		report := &bench.Report{Parameters: bench.Parameters{StartTime: time.Unix(m.phases[index-1].startTime, 0)}}
		for _, p := range m.phases[index-1 : index+1] {
			for offset, second := range p.seconds {
				second.Second = int(p.startTime-report.StartTime.Unix()) + offset
				report.Timeline = append(report.Timeline, second)
			}
		}
		for _, r := range m.rebuilds {
			report.Events = append(report.Events, bench.Event{Time: time.UnixMilli(int64(1000 * r.times["draining"]))})
		}
		sections = append(sections, bench.Section{Title: m.name, Report: report})
	}
	return bench.RenderSVG(sections...)
}
