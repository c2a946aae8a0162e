package partition

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/sched/schedtest"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
	"github.com/churnlog/churnlog/internal/core/storage/segment"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
	"github.com/churnlog/churnlog/internal/platform/osfs"
)

// discardingFS supports only the background writes, and drops their bytes.
type (
	discardingFS   struct{ vfs.FS }
	discardingFile struct{ vfs.File }
)

func (discardingFS) OpenOrCreate(string) (vfs.File, error)       { return discardingFile{}, nil }
func (discardingFile) WriteAt(data []byte, _ int64) (int, error) { return len(data), nil }
func (discardingFile) StartWriteback(_, _ int64) error           { return nil }
func (discardingFile) DropCache(_, _ int64)                      {}
func (discardingFile) DisableReadahead()                         {}
func (discardingFile) IsLinked() bool                            { return true }
func (discardingFile) Close() error                              { return nil }

func newBenchmarkMachine(store *segment.Store, directory string) *Machine {
	machine := NewMachine(Config{Segments: store, Directory: directory})
	machine.attributes.segmentBytes = MaxSegmentBytes
	return machine
}

// BenchmarkApply times the event loop's share of idempotent 1 KiB appends that
// arrive at a simulated 100,000 per second.
func BenchmarkApply(b *testing.B) {
	const baseSequencePosition = commandHeaderBytes + 53
	for _, partitionCount := range []int{1, 400} {
		b.Run(fmt.Sprint("partitions=", partitionCount), func(b *testing.B) {
			simulator := schedtest.NewSimulator(1)
			store := newStore(b, discardingFS{}, simulator.NewProcess().NewQueue("files"))
			machines := make([]*Machine, partitionCount)
			for index := range machines {
				machines[index] = newBenchmarkMachine(store, replicaDirectory)
			}
			batch := recordbatchtest.Batch{Records: []recordbatchtest.Record{{Value: make([]byte, 1024)}}, Producer: &recordbatchtest.Producer{}}
			command := EncodeAppend(batch.Encode(), simulator.Now())
			b.ReportAllocs()
			for index := 0; b.Loop(); index++ {
				binary.BigEndian.PutUint32(command[baseSequencePosition:], uint32(index/partitionCount))
				if err := machines[index%partitionCount].Apply(1, command).Err; err != nil {
					b.Fatal(err)
				}
				if index%1000 == 999 {
					b.StopTimer()
					simulator.RunFor(10 * time.Millisecond)
					b.StartTimer()
				}
			}
		})
	}
}

func BenchmarkTakeSnapshot(b *testing.B) {
	for _, producerCount := range []int64{16, maxProducerCount} {
		b.Run(fmt.Sprint("producers=", producerCount), func(b *testing.B) {
			store := newStore(b, discardingFS{}, schedtest.NewSimulator(1).NewProcess().NewQueue("files"))
			machine := newBenchmarkMachine(store, replicaDirectory)
			for id := range producerCount {
				require.NoError(b, machine.Apply(1, EncodeAppend(encodeIdempotentBatch(id, 0, 0, 1), time.Unix(1, 0))).Err)
			}
			b.ReportAllocs()
			for b.Loop() {
				machine.TakeSnapshot()
			}
		})
	}
}

// BenchmarkRead reads 1 KiB batches: the last one from memory, the others from the page cache.
func BenchmarkRead(b *testing.B) {
	const batchCount, replayBatchCount = 100_000, 1000
	simulator, random := schedtest.NewSimulator(1), rand.New(rand.NewPCG(1, 0))
	store := newStore(b, osfs.FS, simulator.NewProcess().NewQueue("files"))
	defer store.Close()
	machine, batch := newBenchmarkMachine(store, b.TempDir()), encodeBatch(1024)
	command := EncodeAppend(batch, simulator.Now())
	for range batchCount {
		simulator.RunFor(time.Millisecond)
		require.NoError(b, machine.Apply(1, command).Err)
	}
	require.NoError(b, machine.TakeSnapshot().Sync())
	buffer, err := machine.Read(nil, batchCount-2, batchCount-1, len(batch), true) // the tailing reader's previous read
	require.NoError(b, err)

	runReads := func(name string, readBatchCount int, getOffset func(iteration int64) int64) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			b.SetBytes(int64(readBatchCount * len(batch)))
			for iteration := int64(0); b.Loop(); iteration++ {
				if buffer, err = machine.Read(buffer[:0], getOffset(iteration), math.MaxInt64, readBatchCount*len(batch), true); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
	runReads("tail", 1, func(int64) int64 { return batchCount - 1 })
	runReads("replay", replayBatchCount, func(iteration int64) int64 { return iteration * replayBatchCount % batchCount })
	runReads("seek", 1, func(int64) int64 { return random.Int64N(batchCount) })
}
