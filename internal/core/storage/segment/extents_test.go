package segment

import (
	"bytes"
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
	"github.com/churnlog/churnlog/internal/platform/ossched"
)

func TestExtentListMatchesAByteSlice(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var list extentList
		var content []byte
		var bufferStart int64
		drawRange := func(t *rapid.T, minStart int64) (start, end int64) {
			start = rapid.Int64Range(minStart, int64(len(content))).Draw(t, "start")
			return start, rapid.Int64Range(start, int64(len(content))).Draw(t, "end")
		}
		t.Repeat(map[string]func(*rapid.T){
			"append": func(t *rapid.T) {
				part := make([]byte, rapid.SampledFrom([]int{1, 61, minSharedBytes - 1, minSharedBytes, 3000}).Draw(t, "size"))
				for index := range part {
					part[index] = byte((len(content) + index) % 251)
				}
				list.appendPart(int64(len(content)), part)
				if content = append(content, part...); len(part) < minSharedBytes {
					clear(part)
				}
			},
			"remove": func(t *rapid.T) {
				bufferStart, _ = drawRange(t, bufferStart)
				list.removePrefix(bufferStart)
			},
			"replace": func(t *rapid.T) {
				start, end := drawRange(t, 0)
				list.replaceRange(extent{start, slices.Clone(content[start:end])})
			},
			"": func(t *rapid.T) {
				start, end := drawRange(t, bufferStart)
				parts := list.appendSlices(make([][]byte, 0, len(list.extents)), start, end)
				require.Equal(t, string(content[start:end]), string(bytes.Join(parts, nil)))
			},
		})
	})
}

func TestSlowLogDoesNotRetainAFrameWhileOthersAreBusy(t *testing.T) {
	const valueBytes = 1 << 20
	f := newFixture()
	batch := encodeBatch(1000)
	frame := append(make([]byte, 0, valueBytes), batch...)
	retained := weak.Make(&frame[0])
	f.log.Append(frame, 1, 0)
	isRetained := func() bool {
		runtime.GC()
		return retained.Value() != nil
	}
	require.True(t, isRetained(), "the append must not copy the records")

	busy, large := f.store.NewLog("/busy"), encodeBatch(valueBytes)
	for range maxBufferedBytes/valueBytes + 1 {
		busy.Append(large, 1, 0)
		f.simulator.RunFor(time.Millisecond)
	}
	require.False(t, isRetained())
	actual, err := f.log.ReadBuffered(nil, 0, 1, len(batch), false)
	require.NoError(t, err)
	require.Equal(t, batch[30:], actual[30:]) // after the offset and the epoch
}

func TestHungWriteDelaysOnlyTheLogsOfItsQueue(t *testing.T) {
	fileSystem, hungQueue, otherQueue := vfstest.New(), ossched.System{}.NewQueue("hung"), ossched.System{}.NewQueue("other")
	store := NewStore(Config{FS: fileSystem, FileQueue: hungQueue, WriteQueues: []sched.Queue{otherQueue}, Logger: slog.New(slog.DiscardHandler)})
	resumed := make(chan struct{})
	defer store.Close()
	defer hungQueue.Close()
	defer otherQueue.Close()
	defer close(resumed)
	hungQueue.Post(func() { <-resumed })
	for index := range 4 {
		store.NewLog(fmt.Sprint("/log-", index)).Append(encodeBatch(flushThresholdBytes), 1, 0)
	}
	require.Eventually(t, func() bool { return store.GetStats().WriteCount == 2 }, time.Minute, time.Millisecond)
}
