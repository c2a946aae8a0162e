package forward

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/raft"
	"github.com/churnlog/churnlog/internal/replica"
)

func TestTimeoutsExceedALeaderTransfer(t *testing.T) {
	holdTime := replica.GetMaxHoldTime(raft.DefaultLimits())
	require.Greater(t, leaderSearchTimeout, holdTime)
	require.Greater(t, confirmTimeout, holdTime)
}
