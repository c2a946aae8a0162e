package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/tool/bench"
)

func TestUsageCoversOnlyThePhaseAndOmitsARestart(t *testing.T) {
	samples, err := parseSamples(`time,busy_ticks,idle_ticks,steal_ticks,context_switches,sent_tcp_segments,disk_writes,pid,node_ticks,resident_bytes,socket_count,data_bytes
8.0,0,0,0,0,0,0,7,0,1,1,1
10.0,1000,1000,100,100,100,100,7,900,1,1,1
12.0,1400,1550,150,160,140,120,7,1200,1,1,1
14.0,1800,2100,200,220,180,140,,,,,
16.0,2200,2650,250,280,220,160,8,50,1,1,1
18.0,26`)
	require.NoError(t, err)
	actual := computeUsage([][]sample{samples}, &phase{startTime: 10, endTime: 20})
	require.Equal(t, usage{nodeCores: 1.5, maxNodeCores: 1.5, machineCores: 2, stealPercent: 5, switchRate: 30, segmentRate: 20, writeRate: 10}, actual)
}

func TestRebuildIgnoresStartsBeforeAndAfterIt(t *testing.T) {
	rebuilds, err := parseRebuilds(`1.0 host-0 started
10.0 host-0 draining 3000 bytes
12.5 host-0 drained
14.0 host-0 started
20.0 host-0 balanced
30.0 host-0 started
40.0 host-0 draining 4000 bytes
`)
	require.NoError(t, err)
	require.Len(t, rebuilds, 2)
	require.Equal(t, rebuild{nodeName: "host-0", byteCount: 3000, times: map[string]float64{"draining": 10, "drained": 12.5, "started": 14, "balanced": 20}}, rebuilds[0])
	require.InDelta(t, 6, rebuilds[0].getSeconds("started", "balanced"), 0)
	require.Negative(t, rebuilds[1].getSeconds("draining", "drained"))
}

func TestCopiesBelongToTheirPhaseAndARefillToTheRebuildThatStartedTheProcess(t *testing.T) {
	metrics, err := parseMetrics(`5.0 7 churnlog_catchup_received_bytes_total 100
11.0 7 churnlog_catchup_received_bytes_total 300
19.0 8 churnlog_catchup_received_bytes_total 10
29.0 8 churnlog_catchup_received_bytes_total 4e+03
29.0 8 churnlog_refill_bytes_total 4e+03
29.0 8 churnlog_refill_seconds_total 8
`)
	require.NoError(t, err)
	phases := []*phase{{startTime: 10, endTime: 20}, {startTime: 20, endTime: 30}}
	addCopies(phases, metrics)
	require.Equal(t, []*phase{{startTime: 10, endTime: 20, copiedBytes: 210}, {startTime: 20, endTime: 30, copiedBytes: 3990}}, phases)

	first, second := map[string]float64{"draining": 12}, map[string]float64{"draining": 30}
	rebuilds := []rebuild{{times: first}, {times: second}}
	addRefills(rebuilds, metrics)
	require.Equal(t, []rebuild{{times: first, refillBytes: 4000, refillSeconds: 8}, {times: second}}, rebuilds)
}

func TestPlotStartsWithThePhaseBeforeChurn(t *testing.T) {
	seconds := make([]bench.SecondReport, 5)
	image := string(renderRebuilds([]*measurement{
		{name: "without-rebuilds", phases: []*phase{{name: "steady"}}},
		{
			name:     "with-rebuilds",
			phases:   []*phase{{name: "warm-up", startTime: 95, seconds: seconds}, {name: "steady", startTime: 100, seconds: seconds}, {name: "churn", startTime: 105, seconds: seconds}},
			rebuilds: []rebuild{{times: map[string]float64{"draining": 105}}},
		},
	}))
	require.NotContains(t, image, "without-rebuilds")
	require.Contains(t, image, `<path d="M480.0 0V`, "the drain is at half of the width")
}
