//go:build linux

package main

import (
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMeasureAllPrintsFiguresOrNamesTheMissingDirectory(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	go serveProbes(listener)

	var output strings.Builder
	require.NoError(t, measureAll(&output, listener.Addr().String(), t.TempDir(), time.Millisecond))
	require.Regexp(t, `^(round_trip_\w+_us=\d+\n){4}(fsync_\w+_us=\d+\n){4}$`, output.String())
	require.ErrorContains(t, measureAll(&output, listener.Addr().String(), t.TempDir()+"/absent", time.Millisecond), "absent")
}

func TestMeasureThroughputReceivesFromAnotherProbe(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	go serveProbes(listener)

	byteCount, err := receiveStream(listener.Addr().String(), time.Now())
	require.NoError(t, err)
	require.EqualValues(t, streamChunkBytes, byteCount)
}

func TestPrintPercentilesSortsSamples(t *testing.T) {
	var latencies []time.Duration
	for index := range 2000 {
		latencies = append(latencies, time.Duration(1999-index)*time.Microsecond)
	}
	var output strings.Builder
	printPercentiles(&output, "x", latencies)
	require.Equal(t, "x_p50_us=1000\nx_p99_us=1980\nx_p999_us=1998\nx_max_us=1999\n", output.String())
}
