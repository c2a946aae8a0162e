// Package plot draws line charts as SVG images that refer to nothing outside
// themselves. It escapes every title and label.
package plot

import (
	"bytes"
	"cmp"
	"fmt"
	"html"
	"math"
	"slices"
)

// The layout of a panel, in pixels.
const (
	titleHeight       = 40
	tickHeight        = 26
	tickWidth         = 52
	rightMargin       = 36
	characterWidth    = 7
	labelHeight       = 11
	shortMarkerHeight = 8
	// maxLabelLength bounds the space above a chart that the labels of its markers take.
	maxLabelLength = 28
)

// Point is a position in the units of the axes.
type Point struct{ X, Y float64 }

// Line connects points. Only a line with a Name appears in the legend.
type Line struct {
	Name     string
	Color    string
	IsDashed bool
	Points   []Point
}

// Label names a value on an axis.
type Label struct {
	Value float64
	Text  string
}

// Band names a range of the horizontal axis.
type Band struct {
	Min, Max float64
	Text     string
}

// Axis spans Min to Max. A value outside that range is drawn at its edge.
type Axis struct {
	Min, Max float64
	// IsLogarithmic requires a positive Min.
	IsLogarithmic bool
	Ticks         []Label
}

// computeFraction returns the position of value, from 0 at Min to 1 at Max.
func (a Axis) computeFraction(value float64) float64 {
	value = min(max(value, a.Min), a.Max)
	switch {
	case a.Max <= a.Min:
		return 0
	case a.IsLogarithmic:
		return math.Log(value/a.Min) / math.Log(a.Max/a.Min)
	default:
		return (value - a.Min) / (a.Max - a.Min)
	}
}

// Chart is one panel of an image.
type Chart struct {
	Title string
	X, Y  Axis
	Lines []Line
	// Markers are vertical lines, in increasing order. Where their labels would overlap,
	// only the first is printed. Each is also a tooltip.
	Markers []Label
	// Bands are shaded and labeled. In a chart that has any, markers are short and have only a tooltip.
	Bands []Band
}

// listTopLabels returns the labels above the chart, in increasing order.
func (c Chart) listTopLabels() []Label {
	if len(c.Bands) == 0 {
		return c.Markers
	}
	var labels []Label
	for _, band := range c.Bands {
		labels = append(labels, Label{Value: (band.Min + band.Max) / 2, Text: band.Text})
	}
	slices.SortStableFunc(labels, func(left, right Label) int { return cmp.Compare(left.Value, right.Value) })
	return labels
}

// Layout gives the size in pixels of the area between each chart's axes.
type Layout struct{ ColumnCount, Width, Height int }

// Render returns an image that has charts in rows.
func Render(layout Layout, charts ...Chart) []byte {
	markerHeight := 0
	for _, chart := range charts {
		for _, label := range chart.listTopLabels() {
			markerHeight = max(markerHeight, min(len(label.Text), maxLabelLength)*(characterWidth-1))
		}
	}
	c := &canvas{Layout: layout, headerTop: -markerHeight}
	panelWidth, panelHeight := tickWidth+layout.Width+rightMargin, titleHeight+markerHeight+layout.Height+tickHeight
	rowCount := (len(charts) + layout.ColumnCount - 1) / layout.ColumnCount
	c.writef(`<svg xmlns="http://www.w3.org/2000/svg" width="%[1]d" height="%[2]d" viewBox="0 0 %[1]d %[2]d" font-family="sans-serif" font-size="12">`,
		layout.ColumnCount*panelWidth, rowCount*panelHeight)
	c.writef(`<rect width="100%%" height="100%%" fill="white"/>` + "\n")
	for index, chart := range charts {
		c.writef(`<g transform="translate(%d %d)">`,
			index%layout.ColumnCount*panelWidth+tickWidth, index/layout.ColumnCount*panelHeight+titleHeight+markerHeight)
		c.chart = chart
		c.drawHeader()
		c.drawBands()
		c.drawAxes()
		c.drawMarkers()
		c.drawTopLabels()
		for _, line := range chart.Lines {
			c.drawLine(line)
		}
		c.writef("</g>\n")
	}
	c.writef("</svg>\n")
	return c.image.Bytes()
}

// canvas draws chart, with the origin at the top of its vertical axis.
type canvas struct {
	Layout
	image     bytes.Buffer
	headerTop int
	chart     Chart
}

// writef escapes the arguments that are strings.
func (c *canvas) writef(format string, arguments ...any) {
	for index, argument := range arguments {
		if text, isString := argument.(string); isString {
			arguments[index] = html.EscapeString(text)
		}
	}
	fmt.Fprintf(&c.image, format, arguments...)
}

func (c *canvas) computeX(value float64) float64 {
	return c.chart.X.computeFraction(value) * float64(c.Width)
}

func (c *canvas) computeY(value float64) float64 {
	return (1 - c.chart.Y.computeFraction(value)) * float64(c.Height)
}

func (c *canvas) drawHeader() {
	c.writef(`<text y="%d" font-weight="bold">%s</text><text y="%d">`, c.headerTop-23, c.chart.Title, c.headerTop-8)
	spacing := 0
	for _, line := range c.chart.Lines {
		if line.Name != "" {
			c.writef(`<tspan dx="%d" fill="%s">— %s</tspan>`, spacing, line.Color, line.Name)
			spacing = 2 * characterWidth
		}
	}
	c.writef(`</text>`)
}

func (c *canvas) drawAxes() {
	for _, tick := range c.chart.Y.Ticks {
		c.writef(`<path d="M0 %.1[1]fH%[2]d" stroke="#e4e4e4"/><text x="-6" y="%.1[1]f" dy="4" text-anchor="end">%[3]s</text>`,
			c.computeY(tick.Value), c.Width, tick.Text)
	}
	for _, tick := range c.chart.X.Ticks {
		c.writef(`<path d="M%.1[1]f %[2]dv4" stroke="#888"/><text x="%.1[1]f" y="%[2]d" dy="16" text-anchor="middle">%[3]s</text>`,
			c.computeX(tick.Value), c.Height, tick.Text)
	}
	c.writef(`<path d="M0 0V%dH%d" fill="none" stroke="#888"/>`, c.Height, c.Width)
}

func (c *canvas) drawBands() {
	for _, band := range c.chart.Bands {
		c.writef(`<path d="M%.1[1]f 0H%.1[2]fV%[3]dH%.1[1]fz" fill="#f1f4f8" stroke="white" stroke-width="2"><title>%[4]s</title></path>`,
			c.computeX(band.Min), c.computeX(band.Max), c.Height, band.Text)
	}
}

func (c *canvas) drawMarkers() {
	height := c.Height
	if len(c.chart.Bands) > 0 {
		height = shortMarkerHeight
	}
	for _, marker := range c.chart.Markers {
		c.writef(`<path d="M%.1f 0V%d" stroke="#999" stroke-dasharray="2 3"><title>%s</title></path>`, c.computeX(marker.Value), height, marker.Text)
	}
}

func (c *canvas) drawTopLabels() {
	nextLabelX := 0.0
	for _, label := range c.chart.listTopLabels() {
		if x := c.computeX(label.Value); x >= nextLabelX {
			c.writef(`<text transform="translate(%.1f -3) rotate(-90)" dy="3" font-size="10" fill="#555">%s</text>`,
				x, fmt.Sprintf("%.*s", maxLabelLength, label.Text))
			nextLabelX = x + labelHeight
		}
	}
}

func (c *canvas) drawLine(line Line) {
	c.writef(`<polyline fill="none" stroke="%s" stroke-width="1.5" stroke-linejoin="round" stroke-linecap="round"`, line.Color)
	if line.IsDashed {
		c.writef(` stroke-dasharray="4"`)
	}
	points := line.Points
	if len(points) == 1 {
		points = []Point{points[0], points[0]} // a segment of length 0 is a dot
	}
	c.writef(` points="`)
	for _, point := range points {
		c.writef("%.1f,%.1f ", c.computeX(point.X), c.computeY(point.Y))
	}
	c.writef(`"/>`)
}
