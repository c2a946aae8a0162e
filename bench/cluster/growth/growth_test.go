package main

import (
	"bytes"
	"encoding/json"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func newSample(second int64, startTime, cpuSeconds, viewAge float64) sample {
	return sample{requestedAt: time.Unix(second, 0), values: map[string]float64{
		"process_start_time_seconds": startTime, "process_cpu_seconds_total": cpuSeconds,
		"churnlog_metadata_age_seconds": viewAge, "churnlog_metadata_version": float64(second),
	}}
}

func TestSummaryCountsRestartedNodesFromZeroAndOmitsSilentOnes(t *testing.T) {
	before := map[string]sample{"leader": newSample(100, 1, 5, 0), "restarted": newSample(100, 1, 5, 0), "silent": newSample(100, 1, 5, 0)}
	after := map[string]sample{"leader": newSample(110, 1, 6, 2), "restarted": newSample(112, 105, 3, 3.75)}
	after["leader"].values["churnlog_controller_leader"] = 1

	report := summarizeSamples(before, after)
	require.Equal(t, 2, report.NodeCount)
	require.Equal(t, summary{Mean: 2, Max: 3, Controller: 1}, report.Quantities["cpu_seconds"])
	require.InDelta(t, 11, report.Seconds, 1e-9)
	require.InDelta(t, 250, report.PropagationMillis, 1e-6)
}

func TestPlotNeedsTwoSizesAndSubtractsIdleCostFromDrain(t *testing.T) {
	var input, output bytes.Buffer
	addRun := func(nodeCount int) {
		for phase, cpuSeconds := range map[string]float64{"idle": 0.25, "drain": 0.75} {
			require.NoError(t, json.NewEncoder(&input).Encode(phaseReport{
				Phase: phase, NodeCount: nodeCount, Seconds: 8, Quantities: map[string]summary{"cpu_seconds": {Mean: cpuSeconds}},
			}))
		}
	}
	addRun(12)
	require.ErrorContains(t, plotRuns(bytes.NewReader(input.Bytes()), io.Discard), "actual 1")
	addRun(1000)
	require.NoError(t, plotRuns(&input, &output))
	require.Contains(t, output.String(), ">500</text>")
}
