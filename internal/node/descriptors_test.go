package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDescriptorBudgetLeavesTheReserveAtEveryLimit(t *testing.T) {
	for limit := minDescriptorLimit; limit < 100_000; limit++ {
		b := divideDescriptors(limit, capacity{coreCount: 64, memoryBytes: 1 << 40})
		usedCount := b.kafkaConnectionCount + b.adminConnectionCount + 2*b.peerConnectionCount + b.segmentFileCount + b.removedFileCount +
			descriptorsPerLoop*b.ioLoopCount
		require.Greater(t, limit-usedCount, reservedDescriptorCount, "limit %d", limit)
	}
}
