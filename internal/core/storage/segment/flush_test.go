package segment

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestThousandsOfBusyLogsCoalesceTheirWrites(t *testing.T) {
	const logCount, intervalCount = 2000, 20
	batch := encodeBatch(4 << 10)
	countWrites := func(bufferScale int) uint64 {
		f := newFixture()
		config := f.store.config
		config.BufferScale = bufferScale
		store, logs := NewStore(config), make([]*Log, logCount)
		for index := range logs {
			logs[index] = store.NewLog(fmt.Sprintf("/log-%d", index))
		}
		for range intervalCount {
			for _, log := range logs {
				log.Append(batch, 1, 0)
				f.simulator.RunFor(flushInterval / logCount)
				require.LessOrEqual(t, store.GetBacklogBytes(), int64(bufferScale)*maxUnwrittenBytes)
			}
		}
		f.simulator.RunFor((maxSkippedFlushCount + 3) * flushInterval)
		require.Zero(t, store.GetStats().BufferedBytes)
		require.Zero(t, store.scheduledLogCount.Load())
		require.EqualValues(t, logCount*logs[0].GetFileBytes(), store.GetStats().WrittenBytes)
		return store.GetStats().WriteCount
	}
	require.Less(t, countWrites(2), countWrites(1)/4)
}
