package kafka

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/raft"
	"github.com/churnlog/churnlog/internal/replica"
)

func TestTimeoutsExceedALeaderTransfer(t *testing.T) {
	holdTime := replica.GetMaxHoldTime(raft.DefaultLimits())
	require.Greater(t, minProduceTimeout, holdTime)
	require.Greater(t, maxElectionWait, holdTime)
}
