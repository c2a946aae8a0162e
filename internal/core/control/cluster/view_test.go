package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

func TestDeltaHistoryIsProportionalToView(t *testing.T) {
	for viewRowCount, expected := range map[int]int{10: minHistoryRows, 500: 500, 5000: 5000} {
		var history deltaHistory
		for range 2 * 5000 {
			history.append(&metadata.Delta{Groups: make([]metadata.Group, 1)}, viewRowCount)
		}
		require.Equal(t, expected, history.deltas.Len())
	}
}
