package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/churnlog/churnlog/internal/tool/plot"
)

// run has the reports of one cluster by the phase names of growth.sh.
type run map[string]phaseReport

// panel derives one chart from the runs.
type panel struct {
	title    string
	evaluate func(r run, selectValue func(summary) float64) float64
}

// getRate returns a counter's increase per second.
func (r phaseReport) getRate(name string, selectValue func(summary) float64) float64 {
	return selectValue(r.Quantities[name]) / r.Seconds
}

// getDrainCost returns what a drain adds to the counter of an idle node.
func (r run) getDrainCost(name string, selectValue func(summary) float64) float64 {
	return (r["drain"].getRate(name, selectValue) - r["idle"].getRate(name, selectValue)) * r["drain"].Seconds
}

var panels = []panel{
	{"Idle CPU, % of a core", func(r run, s func(summary) float64) float64 { return 100 * r["idle"].getRate("cpu_seconds", s) }},
	{"Idle frames per second", func(r run, s func(summary) float64) float64 { return r["idle"].getRate("frames", s) }},
	{"Peer connections", func(r run, s func(summary) float64) float64 { return s(r["idle"].Quantities["connections"]) }},
	{"One drain: CPU time, ms", func(r run, s func(summary) float64) float64 { return 1000 * r.getDrainCost("cpu_seconds", s) }},
	{"One drain: link traffic, kB", func(r run, s func(summary) float64) float64 { return r.getDrainCost("bytes", s) / 1000 }},
	{"Resident memory, MB", func(r run, s func(summary) float64) float64 { return s(r["idle"].Quantities["resident_bytes"]) / 1e6 }},
}

func newPlotCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "plot",
		Short: "Turn the output of growth.sh for several cluster sizes, on standard input, into an SVG image",
		Args:  cobra.NoArgs,
		RunE:  func(*cobra.Command, []string) error { return plotRuns(os.Stdin, os.Stdout) },
	}
}

func plotRuns(input io.Reader, output io.Writer) error {
	runs := map[int]run{}
	for decoder := json.NewDecoder(input); decoder.More(); {
		var report phaseReport
		if err := decoder.Decode(&report); err != nil {
			return fmt.Errorf("decode a phase report: %w", err)
		}
		nodeCount := report.NodeCount + report.UnansweredCount
		if runs[nodeCount] == nil {
			runs[nodeCount] = run{}
		}
		runs[nodeCount][report.Phase] = report
	}
	maps.DeleteFunc(runs, func(_ int, r run) bool { return r["idle"].NodeCount == 0 || r["drain"].NodeCount == 0 })
	if len(runs) < 2 {
		return fmt.Errorf("expected the phases idle and drain of at least 2 cluster sizes, actual %d", len(runs))
	}
	charts := make([]plot.Chart, len(panels))
	for index, p := range panels {
		charts[index] = p.buildChart(runs)
	}
	_, err := output.Write(plot.Render(plot.Layout{ColumnCount: 3, Width: 220, Height: 110}, charts...))
	return err
}

func (p panel) buildChart(runs map[int]run) plot.Chart {
	nodeCounts := slices.Sorted(maps.Keys(runs))
	x := plot.Axis{Min: float64(nodeCounts[0]), Max: float64(slices.Max(nodeCounts)), IsLogarithmic: true}
	mean, controller := plot.Line{Name: "mean", Color: "#16a"}, plot.Line{Name: "controller leader", Color: "#c33"}
	for _, nodeCount := range nodeCounts {
		r, position := runs[nodeCount], float64(nodeCount)
		x.Ticks = append(x.Ticks, plot.Label{Value: position, Text: humanize.Commaf(position) + " nodes"})
		mean.Points = append(mean.Points, plot.Point{X: position, Y: p.evaluate(r, func(s summary) float64 { return s.Mean })})
		controller.Points = append(controller.Points, plot.Point{X: position, Y: p.evaluate(r, func(s summary) float64 { return s.Controller })})
	}
	highest := slices.MaxFunc(slices.Concat(mean.Points, controller.Points), func(a, b plot.Point) int { return cmp.Compare(a.Y, b.Y) }).Y
	y := plot.Axis{Max: highest * 1.1, Ticks: []plot.Label{{Text: "0"}, {Value: highest, Text: humanize.FtoaWithDigits(highest, 1)}}}
	return plot.Chart{Title: p.title, X: x, Y: y, Lines: []plot.Line{mean, controller}}
}
