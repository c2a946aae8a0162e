package chunkcache_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/base/sched/schedtest"
	"github.com/churnlog/churnlog/internal/core/storage/chunkcache"
)

const (
	requestBytes = 128
	objectBytes  = 40*requestBytes + 7
	loadLatency  = 30 * time.Millisecond
)

type fixture struct {
	*chunkcache.Cache
	t         *testing.T
	simulator *schedtest.Simulator
	loop      sched.Queue
	loadCount int
	loadErr   error
}

func newFixture(t *testing.T, seed uint64, capacityRequestCount int64) *fixture {
	f := &fixture{t: t, simulator: schedtest.NewSimulator(seed)}
	f.loop = f.simulator.NewProcess().NewQueue("loop")
	f.Cache = chunkcache.New(chunkcache.Config{
		Loop: f.loop, RequestBytes: requestBytes, CapacityBytes: capacityRequestCount * requestBytes,
		LoadRange: func(key string, position, _ int64, allocate func() [][]byte, done func(error)) {
			f.loadCount++
			for _, destination := range allocate() {
				position += int64(copy(destination, generateBytes(key, position, len(destination))))
			}
			f.loop.PostAfter(loadLatency, func() { done(f.loadErr) })
		},
	})
	return f
}

func generateBytes(key string, position int64, sizeBytes int) []byte {
	content := make([]byte, sizeBytes)
	for index := range content {
		content[index] = byte((position+int64(index))%251) ^ key[len(key)-1]
	}
	return content
}

// startReader reads an object in order. It repeats a missed read only after delay.
func (f *fixture) startReader(key string, getReadBytes func() int, delay time.Duration, done func()) {
	var readFrom func(position int64, sizeBytes int)
	readFrom = func(position int64, sizeBytes int) {
		buffer := make([]byte, min(int64(sizeBytes), objectBytes-position))
		err := f.ReadAt(chunkcache.Object{Key: key, SizeBytes: objectBytes}, position, buffer)
		if miss := chunkcache.GetMiss(err); miss != nil {
			miss.Notify(func() { f.loop.PostAfter(delay, func() { readFrom(position, sizeBytes) }) })
			return
		}
		require.NoError(f.t, err)
		require.Equal(f.t, generateBytes(key, position, len(buffer)), buffer)
		if position += int64(len(buffer)); position == objectBytes {
			done()
		} else {
			f.loop.Post(func() { readFrom(position, getReadBytes()) })
		}
	}
	readFrom(0, getReadBytes())
}

func TestSequentialReaderLoadsEachChunkOnceAndAhead(t *testing.T) {
	f, isFinished := newFixture(t, 1, 32), false
	f.startReader("a", func() int { return 90 }, 0, func() { isFinished = true })
	require.True(t, f.simulator.RunUntil(7*loadLatency, func() bool { return isFinished }), "41 requests need 5 or 6 rounds of 8")
	require.EqualValues(t, objectBytes, f.GetStats().LoadedBytes)
	require.LessOrEqual(t, f.loadCount, 41)

	f.simulator.RunFor(time.Minute)
	require.Zero(t, f.GetStats().CachedBytes)
	eventCount := f.simulator.CountEvents()
	f.simulator.RunFor(time.Minute)
	require.Equal(t, eventCount, f.simulator.CountEvents(), "an empty cache has no timer")
}

func TestReadersWhoseRangesExceedTheCacheFinish(t *testing.T) {
	const readerCount, capacityRequestCount = 20, 6
	for seed := range uint64(10) {
		f, finishedCount, random := newFixture(t, seed, capacityRequestCount), 0, rand.New(rand.NewPCG(seed, 0))
		for index := range readerCount {
			f.startReader(fmt.Sprintf("%c", 'a'+index), func() int { return 1 + random.IntN(4*requestBytes) }, loadLatency*time.Duration(random.IntN(4)), func() { finishedCount++ })
		}
		require.True(t, f.simulator.RunUntil(10*time.Minute, func() bool {
			return finishedCount == readerCount || f.GetStats().CachedBytes > (capacityRequestCount+capacityRequestCount/2)*requestBytes
		}))
		require.Equal(t, readerCount, finishedCount)
		require.Less(t, f.GetStats().LoadedBytes, uint64(readerCount*objectBytes*6/5), "loaded ranges were evicted before their reads")
	}
}

func TestRangeAboveTheCapacityIsLoadedAlone(t *testing.T) {
	f, isFinished := newFixture(t, 1, 4), false
	f.startReader("a", func() int { return objectBytes }, 0, func() { isFinished = true })
	require.True(t, f.simulator.RunUntil(time.Second, func() bool { return isFinished }))
}

func TestPinOfAnAbsentReaderExpires(t *testing.T) {
	f, isFinished := newFixture(t, 1, 4), false
	require.NotNil(t, chunkcache.GetMiss(f.ReadAt(chunkcache.Object{Key: "absent", SizeBytes: objectBytes}, 0, make([]byte, 4*requestBytes))))
	f.startReader("a", func() int { return requestBytes }, 0, func() { isFinished = true })
	require.True(t, f.simulator.RunUntil(10*time.Second, func() bool { return isFinished }))
}

func TestFailuresAndDamageAreReportedBrieflyAndThenLoadedAgain(t *testing.T) {
	f, object, errLoad := newFixture(t, 1, 32), chunkcache.Object{Key: "a", SizeBytes: requestBytes}, errors.New("load failed")
	read := func() error {
		if miss := chunkcache.GetMiss(f.ReadAt(object, 0, make([]byte, 1))); miss != nil {
			require.True(t, f.simulator.RunUntil(time.Second, miss.IsFinished))
		}
		return f.ReadAt(object, 0, make([]byte, 1))
	}
	f.loadErr = errLoad
	require.ErrorIs(t, read(), errLoad)
	f.loadErr = nil
	require.ErrorIs(t, read(), errLoad)
	f.simulator.RunFor(2 * time.Second)
	require.NoError(t, read())
	require.Equal(t, 2, f.loadCount)

	f.ReportDamage(object, errLoad)
	require.ErrorIs(t, read(), errLoad)
	f.simulator.RunFor(2 * time.Second)
	require.NoError(t, read())
	require.Equal(t, 3, f.loadCount)
}

func TestAbandonedMissesDelayAReaderByOnlyOnePin(t *testing.T) {
	f, isFinished := newFixture(t, 1, 4), false
	for index := range 50 {
		require.Error(t, f.ReadAt(chunkcache.Object{Key: fmt.Sprint(index), SizeBytes: objectBytes}, 0, make([]byte, 4*requestBytes)))
	}
	f.startReader("a", func() int { return requestBytes }, 0, func() { isFinished = true })
	require.True(t, f.simulator.RunUntil(10*time.Second, func() bool { return isFinished }))
}

func TestWaitingMissesEvictNoPartlyReadChunk(t *testing.T) {
	const readerCount, readBytes = 400, requestBytes - 10
	f, finishedCount := newFixture(t, 1, 128), 0
	for index := range readerCount {
		f.startReader(fmt.Sprint(index), func() int { return readBytes }, 0, func() { finishedCount++ })
	}
	require.True(t, f.simulator.RunUntil(10*time.Minute, func() bool { return finishedCount == readerCount }))
	require.Less(t, f.GetStats().LoadedBytes, uint64(readerCount*objectBytes*102/100))
}
