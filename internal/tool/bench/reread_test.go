package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRereadStartsAfterTheLastBlockWithAnExpiredRecord(t *testing.T) {
	const startOffset, endOffset = 100, 3000
	generator, blocks := newGenerator(testRunID, 1, testValueBytes), blockIndex{}
	for offset := int64(endOffset - 1); offset >= startOffset; offset-- {
		record := generator.buildRecord(offset)
		record.Partition, record.Offset = 1, offset
		blocks.addRecord(record, time.Duration(offset))
	}
	for minDueTime, expected := range map[time.Duration]int64{100: 100, 101: 1024, 1024: 1024, 1025: 2048, 2049: 3072} {
		offsets := blocks.skipBlocks([]int64{7, startOffset}, minDueTime)
		require.Equal(t, []int64{7, expected}, offsets)
		digests := blocks.sumDigests(offsets)
		require.Zero(t, digests[0])
		require.Equal(t, max(endOffset-expected, 0), digests[1].recordCount)
	}
}
