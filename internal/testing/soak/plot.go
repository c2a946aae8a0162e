package soak

import (
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/churnlog/churnlog/internal/tool/plot"
)

// RenderPlot returns an SVG image with one panel per quantity. Each vertical axis starts
// at zero, and a dashed line marks the limit.
func (r *BloatReport) RenderPlot() []byte {
	charts := make([]plot.Chart, len(r.Series))
	for index, series := range r.Series {
		charts[index] = r.buildChart(series)
	}
	return plot.Render(plot.Layout{ColumnCount: 3, Width: 200, Height: 64}, charts...)
}

func (r *BloatReport) buildChart(series Series) plot.Chart {
	eventCount := float64(slices.Max(r.EventCounts))
	values := plot.Line{Name: humanize.Comma(series.Values[0]) + " to " + humanize.Comma(series.getLastValue()), Color: "#16a"}
	for index, value := range series.Values {
		values.Points = append(values.Points, plot.Point{X: float64(r.EventCounts[index]), Y: float64(value)})
	}
	lines := []plot.Line{values}
	if series.Limit != nil {
		limit := float64(*series.Limit)
		lines = append(lines, plot.Line{Color: "#c33", IsDashed: true, Points: []plot.Point{{Y: limit}, {X: eventCount, Y: limit}}})
	}
	return plot.Chart{
		Title: string(series.Quantity),
		X:     plot.Axis{Max: eventCount, Ticks: []plot.Label{{Text: "0 events"}, {Value: eventCount, Text: humanize.Commaf(eventCount)}}},
		Y:     plot.Axis{Max: float64(slices.Max(series.Values)) * 5 / 4},
		Lines: lines,
	}
}
