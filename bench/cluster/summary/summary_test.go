package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUsageCoversOnlyThePhaseAndOmitsARestart(t *testing.T) {
	samples, err := parseSamples(`time,busy_ticks,idle_ticks,steal_ticks,pid,node_ticks,resident_bytes,socket_count,data_bytes
8.0,0,0,0,7,0,1,1,1
10.0,1000,1000,100,7,900,1,1,1
12.0,1400,1550,150,7,1200,1,1,1
14.0,1800,2100,200,,,,,
16.0,2200,2650,250,8,50,1,1,1
18.0,26`)
	require.NoError(t, err)
	actual := computeUsage([][]sample{samples}, &phase{startTime: 10, endTime: 20})
	require.Equal(t, usage{nodeCores: 1.5, machineCores: 2, stealPercent: 5}, actual)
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
	require.Equal(t, rebuild{"host-0", 3000, map[string]float64{"draining": 10, "drained": 12.5, "started": 14, "balanced": 20}}, rebuilds[0])
	require.Equal(t, "6.0", rebuilds[0].formatDuration("started", "balanced"))
	require.Equal(t, "-", rebuilds[1].formatDuration("draining", "drained"))
}
