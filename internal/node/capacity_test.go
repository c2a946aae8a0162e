package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLimitsFollowTheMachine(t *testing.T) {
	type limits struct {
		ioLoopCount, bufferScale int
		softLimitBytes           int64
		connectionCount          int
	}
	for machine, expected := range map[capacity]limits{
		{1, 512 << 20}:  {0, 1, 384 << 20, 5120},
		{2, 1280 << 20}: {0, 1, 960 << 20, 10_240},
		{2, 8 << 30}:    {0, 1, 6 << 30, 41_943},
		{8, 4 << 30}:    {6, 2, 3 << 30, 20_971},
		{8, 32 << 30}:   {6, 4, 24 << 30, 167_772},
		{64, 128 << 30}: {12, 4, 96 << 30, 671_088},
	} {
		descriptors := divideDescriptors(1<<20, machine)
		actual := limits{descriptors.ioLoopCount, machine.getBufferScale(), machine.getSoftLimitBytes(), descriptors.kafkaConnectionCount}
		require.Equal(t, expected, actual, "%+v", machine)
	}
}
