package soak

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"
)

// The layout of the plot, in pixels.
const (
	columnCount = 3
	panelWidth  = 280
	panelHeight = 130
	panelMargin = 12
	chartTop    = 40
	chartWidth  = panelWidth - 2*panelMargin
	chartHeight = 64
)

// RenderPlot returns an SVG image with one panel per quantity. Each vertical axis starts
// at zero, and a dashed line marks the limit.
func (r *BloatReport) RenderPlot() []byte {
	var image bytes.Buffer
	rowCount := (len(r.Series) + columnCount - 1) / columnCount
	fmt.Fprintf(&image, `<svg xmlns="http://www.w3.org/2000/svg" width="%d" height="%d" font-family="sans-serif" font-size="12">
<rect width="100%%" height="100%%" fill="white"/>
`, columnCount*panelWidth, rowCount*panelHeight)
	for index, series := range r.Series {
		fmt.Fprintf(&image, `<g transform="translate(%d %d)">`, index%columnCount*panelWidth+panelMargin, index/columnCount*panelHeight+chartTop)
		r.renderPanel(&image, series)
		image.WriteString("</g>\n")
	}
	image.WriteString("</svg>\n")
	return image.Bytes()
}

func (r *BloatReport) renderPanel(image *bytes.Buffer, series Series) {
	eventCount, maxValue := slices.Max(r.EventCounts), max(slices.Max(series.Values), series.Limit)*9/8+1
	computeY := func(value int64) int64 { return chartHeight - value*chartHeight/maxValue }
	fmt.Fprintf(image, `<text y="-21" font-weight="bold">%s</text><text y="-6">%s to %s</text>`,
		series.Quantity, humanize.Comma(series.Values[0]), humanize.Comma(series.getLastValue()))
	fmt.Fprintf(image, `<path d="M0 0V%dH%d" fill="none" stroke="#888"/>`, chartHeight, chartWidth)
	fmt.Fprintf(image, `<text y="%[1]d" dy="14">0</text><text x="%[2]d" y="%[1]d" dy="14" text-anchor="end">%[3]s events</text>`,
		chartHeight, chartWidth, humanize.Comma(int64(eventCount)))
	fmt.Fprintf(image, `<path d="M0 %dH%d" stroke="#c33" stroke-dasharray="4"/>`, computeY(series.Limit), chartWidth)
	image.WriteString(`<polyline fill="none" stroke="#16a" stroke-width="2" points="`)
	for index, value := range series.Values {
		fmt.Fprintf(image, "%d,%d ", r.EventCounts[index]*chartWidth/eventCount, computeY(value))
	}
	image.WriteString(`"/>`)
}
