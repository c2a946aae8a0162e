package admin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCopyMeterCountsMovesThatEndBetweenSamples(t *testing.T) {
	meter, now := copyMeter{sourceID: 1}, time.Now()
	selected, other := Move{SourceNodeID: 1}, Move{SourceNodeID: 2}
	selected.RemainingBytes, other.RemainingBytes = 100, 5000
	meter.recordSample([]Move{selected, selected, selected, other}, now)
	require.Equal(t, CopyProgress{TotalBytes: 300, RemainingBytes: 300}, meter.progress)
	meter.recordSample([]Move{selected, selected, other}, now.Add(2*time.Second))
	require.Equal(t, CopyProgress{TotalBytes: 300, RemainingBytes: 200, BytesPerSecond: 50, RemainingMillis: new(int64(4000))}, meter.progress)
}
