//go:build linux

package e2e

import (
	"encoding/xml"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/testing/soak"
)

// A run this short ends before caches and logs reach their steady size, so only the
// quantities that are exact functions of the membership have a limit.
func TestMetadataDoesNotGrowWithChurn(t *testing.T) {
	t.Parallel()
	report, err := soak.RunBloat(newTestContext(t), soak.BloatConfig{
		Environment: soak.Environment{BinaryPath: binaryPath, Progress: t.Output()},
		EventCount:  28, BaselineEventCount: 4, SampleCount: 1, RestartCount: 1,
		ChurnsNodes: true, ChangesGroup: true, ChecksOnlyMetadata: true,
	})
	require.NoError(t, err)
	require.True(t, report.HasPassed, "%+v", report)
	for _, series := range report.Series {
		require.NotContains(t, series.Values, int64(0), series.Quantity)
	}
	require.NoError(t, xml.Unmarshal(report.RenderPlot(), &struct{}{}))
}

func TestRestartStormStartsNoMove(t *testing.T) {
	t.Parallel()
	for _, method := range soak.DefaultStormConfig().Methods {
		t.Run(method, func(t *testing.T) {
			t.Parallel()
			report, err := soak.RunStorm(newTestContext(t), soak.StormConfig{
				Environment: soak.Environment{BinaryPath: binaryPath, Progress: t.Output()},
				NodeCount:   8, PartitionCount: 12, ReplicaCount: 3, EventCount: 2, Methods: []string{method},
			})
			require.NoError(t, err)
			require.True(t, report.HasPassed, "%+v", report)
		})
	}
}
