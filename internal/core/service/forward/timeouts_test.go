package forward

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/raft"
)

func TestTimeoutsExceedALeaderTransfer(t *testing.T) {
	holdTime := replica.GetMaxHoldTime(raft.DefaultLimits())
	require.Greater(t, leaderSearchTimeout, holdTime)
	require.Greater(t, confirmTimeout, holdTime)
}
