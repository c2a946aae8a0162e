package compaction

import (
	"bytes"
	"flag"
	"log/slog"
	"math/rand/v2"
	"runtime/metrics"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
	"github.com/churnlog/churnlog/internal/core/storage/segment"
	"github.com/churnlog/churnlog/internal/platform/osfs"
	"github.com/churnlog/churnlog/internal/platform/ossched"
)

var (
	benchmarkKeyCount   = flag.Int("keys", 1_000_000, "number of keys of BenchmarkPasses, whose log has twice as many records")
	benchmarkValueBytes = flag.Int("value-bytes", 100, "size of each value of BenchmarkPasses")
)

func storeCheckpoint(b *testing.B, machine *partition.Machine) {
	snapshot := machine.TakeSnapshot()
	require.NoError(b, snapshot.Sync())
	require.NoError(b, snapshot.DeleteObsoleteFiles())
}

// newBenchmarkPartition has each key once, and then as many updates of random keys, in files.
func newBenchmarkPartition(b *testing.B, compression kgo.CompressionCodec) *partition.Machine {
	const batchRecordCount = 125
	compressor, err := kgo.DefaultCompressor(compression)
	require.NoError(b, err)
	queue := ossched.System{}.NewQueue("files")
	store := segment.NewStore(segment.Config{FS: osfs.FS, FileQueue: queue, OnFailure: func(err error) { b.Error(err) }, Logger: slog.New(slog.DiscardHandler)})
	machine := partition.NewMachine(partition.Config{Segments: store, Directory: b.TempDir(), GetPolicy: func() partition.Policy { return partition.Policy{} }})
	b.Cleanup(queue.Close)
	b.Cleanup(store.Close)
	random, records := rand.New(rand.NewPCG(1, 2)), make([]recordbatchtest.Record, batchRecordCount)
	for offset := 0; offset < 2**benchmarkKeyCount; offset += batchRecordCount {
		for index := range records {
			key, value := offset+index, records[index].Value[:0]
			if key >= *benchmarkKeyCount {
				key = random.IntN(*benchmarkKeyCount)
			}
			for len(value) < *benchmarkValueBytes {
				value = append(strconv.AppendInt(append(value, `"count":`...), random.Int64N(10_000), 10), ',')
			}
			records[index] = recordbatchtest.Record{Key: strconv.AppendInt(records[index].Key[:0], int64(key), 36), Value: value[:*benchmarkValueBytes]}
		}
		batch := recordbatchtest.Batch{Records: records}.Encode()
		if compressor != nil {
			batch = recordbatchtest.Modify(batch, func(modified *kmsg.RecordBatch) {
				compressed, codecType := compressor.Compress(new(bytes.Buffer), modified.Records)
				modified.Records, modified.Attributes = compressed, int16(codecType)
			})
		}
		machine.Apply(1, partition.EncodeAppend(batch, time.Now()))
		if command := machine.PlanCommand(time.Now()); command != nil {
			machine.Apply(1, command)
		}
		if store.GetUnwrittenBytes() > 32<<20 {
			storeCheckpoint(b, machine)
		}
	}
	machine.Apply(1, partition.EncodeRoll(time.Now()))
	storeCheckpoint(b, machine)
	return machine
}

// BenchmarkPasses cleans one log on real files, without replication or pacing. Its rate is in bytes of that log.
func BenchmarkPasses(b *testing.B) {
	for name, compression := range map[string]kgo.CompressionCodec{"none": kgo.NoCompression(), "lz4": kgo.Lz4Compression(), "zstd": kgo.ZstdCompression()} {
		b.Run(name, func(b *testing.B) {
			var passCount, readBytes, writtenBytes, maxHeapBytes, logBytes int64
			liveHeap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
			for b.Loop() {
				b.StopTimer()
				machine := newBenchmarkPartition(b, compression)
				logBytes, passCount, readBytes, writtenBytes = machine.SizeBytes(), 0, 0, 0
				b.StartTimer()
				for policy := (Policy{IsEnabled: true}); planPass(machine, policy, time.Now()) != nil; passCount++ {
					running := newPass(machine.Reader, planPass(machine, policy, time.Now()), Limits{}.applyDefaults(), 1, osfs.FS, b.TempDir()+"/spill")
					for next := (*output)(nil); next == nil || !next.isLast(); {
						var err error
						if next, err = running.advance(); next != nil {
							writtenBytes, err = writtenBytes+int64(len(next.chunk.Batches)), machine.Apply(1, next.encode(time.Now())).Err
						}
						if require.NoError(b, err); next != nil && next.removesRecords {
							storeCheckpoint(b, machine)
						}
						metrics.Read(liveHeap)
						maxHeapBytes = max(maxHeapBytes, int64(liveHeap[0].Value.Uint64()))
					}
					readBytes += running.scanner.totalBytes + running.spill.transferredBytes
				}
			}
			b.SetBytes(logBytes)
			b.ReportMetric(float64(passCount), "passes")
			b.ReportMetric(float64(readBytes)/float64(logBytes), "read/log")
			b.ReportMetric(float64(writtenBytes)/float64(logBytes), "written/log")
			b.ReportMetric(float64(maxHeapBytes)/(1<<20), "heap-MiB")
		})
	}
}
