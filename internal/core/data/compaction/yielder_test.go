package compaction

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/sched/schedtest"
)

func TestYieldsKeepTheirIntervalAndEndAtTheDeadline(t *testing.T) {
	simulator, yieldCount := schedtest.NewSimulator(1), 0
	y := &yielder{clock: simulator, yieldThread: func() { yieldCount++ }, deadline: simulator.Now().Add(10 * yieldInterval)}
	for range 100 {
		y.yieldIfDue()
		simulator.RunFor(yieldInterval / 4)
	}
	require.Equal(t, 10, yieldCount)

	y.deadline = simulator.Now().Add(time.Second)
	y.yieldIfDue()
	require.Equal(t, 11, yieldCount)
}
