package bench

import (
	"bytes"
	_ "embed"
	"html/template"
	"math"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/churnlog/churnlog/internal/tool/plot"
)

const (
	plotWidth  = 960
	plotHeight = 260
	// maxTimeTickCount bounds the labels on the horizontal axis.
	maxTimeTickCount = 12
)

//go:embed report.html
var pageTemplate string

// Section is one measurement on a page.
type Section struct {
	Title  string
	Report *Report
}

// RenderHTML returns a page that needs no other file and no script. It has a plot of each
// section's append latency over time, on one scale and with its events and intervals, and then summary.
func RenderHTML(title, summary string, sections ...Section) ([]byte, error) {
	type plottedSection struct {
		Plot   template.HTML
		Events []plot.Label
	}
	latencyAxis := buildLatencyAxis(sections)
	plotted := make([]plottedSection, len(sections))
	for index, section := range sections {
		chart := section.buildChart(latencyAxis)
		plotted[index].Plot = template.HTML(plot.Render(plot.Layout{ColumnCount: 1, Width: plotWidth, Height: plotHeight}, chart))
		plotted[index].Events = chart.Markers
	}
	var page bytes.Buffer
	err := template.Must(template.New("page").Parse(pageTemplate)).
		Execute(&page, map[string]any{"Title": title, "Summary": summary, "Sections": plotted})
	return page.Bytes(), err
}

// RenderSVG returns the plots of RenderHTML as one image.
func RenderSVG(sections ...Section) []byte {
	latencyAxis := buildLatencyAxis(sections)
	var charts []plot.Chart
	for _, section := range sections {
		charts = append(charts, section.buildChart(latencyAxis))
	}
	return plot.Render(plot.Layout{ColumnCount: 1, Width: plotWidth, Height: plotHeight / 2}, charts...)
}

func (s Section) buildChart(latencyAxis plot.Axis) plot.Chart {
	chart := plot.Chart{
		Title: s.Title,
		X:     buildTimeAxis(max(float64(len(s.Report.Timeline)), float64(s.Report.DurationMillis)/1000, 1)),
		Y:     latencyAxis,
		Lines: []plot.Line{{Name: "maximum", Color: "#c33"}, {Name: "p99", Color: "#d80"}, {Name: "p50", Color: "#16a"}},
	}
	for _, second := range s.Report.Timeline {
		if second.SampleCount == 0 {
			continue
		}
		for index, micros := range []int64{second.MaxMicros, second.P99Micros, second.P50Micros} {
			line := &chart.Lines[index]
			line.Points = append(line.Points, plot.Point{X: float64(second.Second) + 0.5, Y: float64(micros)})
		}
	}
	for _, event := range s.Report.Events {
		if seconds := event.Time.Sub(s.Report.StartTime).Seconds(); seconds >= 0 && seconds <= chart.X.Max {
			chart.Markers = append(chart.Markers, plot.Label{Value: seconds, Text: event.Description})
		}
	}
	for _, interval := range s.Report.Intervals {
		chart.Bands = append(chart.Bands, plot.Band{Min: float64(interval.StartSecond), Max: float64(interval.EndSecond), Text: interval.Name})
	}
	return chart
}

// buildLatencyAxis spans whole powers of ten, in microseconds, and at least 1 to 10 ms.
func buildLatencyAxis(sections []Section) plot.Axis {
	minExponent, maxExponent := 3, 4
	for _, section := range sections {
		for _, second := range section.Report.Timeline {
			if second.SampleCount > 0 {
				minExponent = min(minExponent, int(math.Log10(float64(max(second.P50Micros, 1)))))
				maxExponent = max(maxExponent, int(math.Ceil(math.Log10(float64(max(second.MaxMicros, 1))))))
			}
		}
	}
	axis := plot.Axis{Min: math.Pow10(minExponent), Max: math.Pow10(maxExponent), IsLogarithmic: true}
	for exponent := minExponent; exponent <= maxExponent; exponent++ {
		micros := math.Pow10(exponent)
		axis.Ticks = append(axis.Ticks, plot.Label{Value: micros, Text: humanize.SI(micros/float64(time.Second/time.Microsecond), "s")})
	}
	return axis
}

// buildTimeAxis has ticks at the multiples of 1, 2 or 5 times a power of ten.
func buildTimeAxis(maxSeconds float64) plot.Axis {
	step := 1.0
	for index := 0; maxSeconds/step > maxTimeTickCount; index++ {
		step *= []float64{2, 2.5, 2}[index%3]
	}
	axis := plot.Axis{Max: maxSeconds}
	for seconds := 0.0; seconds <= maxSeconds; seconds += step {
		axis.Ticks = append(axis.Ticks, plot.Label{Value: seconds, Text: humanize.Commaf(seconds) + " s"})
	}
	return axis
}
