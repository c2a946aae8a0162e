package plot

import (
	"encoding/xml"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRenderScalesPointsAndEscapesText(t *testing.T) {
	const markup = `<script>&"`
	image := Render(Layout{ColumnCount: 1, Width: 100, Height: 200}, Chart{
		Title:   markup,
		X:       Axis{Max: 10},
		Y:       Axis{Min: 1, Max: 100, IsLogarithmic: true},
		Lines:   []Line{{Points: []Point{{0, 0}, {5, 10}, {10, 1000}}}},
		Markers: []Label{{1, markup}, {1.5, "overlapping"}, {9, "last"}},
	})
	var actual struct {
		Texts    []string `xml:"g>text"`
		Tooltips []string `xml:"g>path>title"`
		Line     struct {
			Points string `xml:"points,attr"`
		} `xml:"g>polyline"`
	}
	require.NoError(t, xml.Unmarshal(image, &actual))
	require.Equal(t, "0.0,200.0 50.0,100.0 100.0,0.0 ", actual.Line.Points)
	require.Equal(t, []string{markup, "", markup, "last"}, actual.Texts)
	require.Equal(t, []string{markup, "overlapping", "last"}, actual.Tooltips)
}
