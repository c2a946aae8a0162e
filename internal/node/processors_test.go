package node

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProcessorsAreLimitedOnlyWithoutGOMAXPROCS(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for variable, expectedCount := range map[string]int{"": initialProcessorCount, "16": 16} {
		t.Setenv("GOMAXPROCS", variable)
		runtime.GOMAXPROCS(16)
		LimitProcessors(t.Context())
		require.Equal(t, expectedCount, runtime.GOMAXPROCS(0), "GOMAXPROCS=%q", variable)
	}
}

func TestProcessorsDoubleOnlyUnderLoad(t *testing.T) {
	require.Equal(t, 8, selectProcessorCount(8, 32, 4))
	require.Equal(t, 16, selectProcessorCount(8, 32, 5))
	require.Equal(t, 12, selectProcessorCount(8, 12, 8))
}
