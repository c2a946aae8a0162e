package bench

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPageMarksEventsOfMeasurementAndEscapesText(t *testing.T) {
	report := buildTestReport()
	report.Events = []Event{
		{report.StartTime.Add(-time.Second), "during the warm-up"},
		{report.StartTime.Add(1500 * time.Millisecond), "<b> draining"},
	}
	page, err := RenderHTML("<b>", "<b>", Section{Title: "<b>", Report: &report})
	require.NoError(t, err)
	// The axes span 3 s and 1 ms to 10 s. The maximum rises from 1 ms to 1.125 s.
	for _, expected := range []string{`points="160.0,260.0 800.0,61.7 "`, `d="M480.0 0V260"`, "&lt;b&gt; draining", ">100 ms<", ">10 s<"} {
		require.Contains(t, string(page), expected)
	}
	require.NotRegexp(t, "<b>|warm-up|src=|href=", string(page))
}

func TestWatchNodesReportsChangesAcrossFailedPolls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		polls := []map[string]string{{"a": "active", "b": "active"}, {"a": "draining", "b": "active"}, nil, {"b": "active", "c": "active"}}
		startTime := time.Now()
		stop := WatchNodes(func(context.Context) (map[string]string, error) {
			if states := polls[min(int(time.Since(startTime)/nodePollInterval), len(polls)-1)]; states != nil {
				return states, nil
			}
			return nil, errors.New("unreachable")
		})
		time.Sleep(time.Minute) // of simulated time
		require.Equal(t, []Event{
			{startTime.Add(nodePollInterval), "a draining"},
			{startTime.Add(3 * nodePollInterval), "a left"},
			{startTime.Add(3 * nodePollInterval), "c joined"},
		}, stop())
	})
}
