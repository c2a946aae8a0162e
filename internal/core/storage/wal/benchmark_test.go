package wal

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/platform/eventloop"
	"github.com/churnlog/churnlog/internal/platform/osfs"
	"github.com/churnlog/churnlog/internal/platform/ossched"
)

const (
	benchmarkRecordBytes = 1 << 10
	benchmarkFileBytes   = 16 << 20
)

// BenchmarkGroupCommit measures the time from the first append of a group of
// records to OnDurable, in recycled files on the file system of TMPDIR.
func BenchmarkGroupCommit(b *testing.B) {
	for _, recordCount := range []int{1, 16, 256, 4096} {
		b.Run(fmt.Sprintf("records=%d", recordCount), func(b *testing.B) {
			commitRecords := openBenchmarkLog(b)
			for range 4 * benchmarkFileBytes / (64 * benchmarkRecordBytes) {
				commitRecords(64)
			}
			b.SetBytes(int64(recordCount) * benchmarkRecordBytes)
			b.ReportAllocs()
			var latencies []time.Duration
			for b.Loop() {
				startTime := time.Now()
				commitRecords(recordCount)
				latencies = append(latencies, time.Since(startTime))
			}
			slices.Sort(latencies)
			b.ReportMetric(float64(latencies[len(latencies)/2].Microseconds()), "p50-µs")
			b.ReportMetric(float64(latencies[len(latencies)*99/100].Microseconds()), "p99-µs")
		})
	}
}

func openBenchmarkLog(b *testing.B) (commitRecords func(recordCount int)) {
	results := make(chan error, 1)
	source := rand.NewChaCha8([32]byte{})
	loop, err := eventloop.New()
	require.NoError(b, err)
	var durableEnd Position // owned by loop
	log, err := Open(Config{
		FS: osfs.FS, Directory: b.TempDir(), BootID: 1, Random: rand.New(source), Scheduler: ossched.System{},
		Loop: loop, FileBytes: benchmarkFileBytes, MaxSpareFileCount: 4,
		OnDurable: func(end Position) {
			if end > durableEnd {
				durableEnd = end
				results <- nil
			}
		},
		OnFailure: func(err error) { results <- err },
	}, &History{}, nil)
	require.NoError(b, err)
	b.Cleanup(func() {
		loop.Close()
		require.NoError(b, log.Close())
	})

	record := make([]byte, benchmarkRecordBytes)
	_, _ = source.Read(record)
	return func(recordCount int) {
		loop.Post(func() {
			start := log.GetEnd()
			for range recordCount {
				log.GetBuffer().AppendShared(record)
			}
			log.Release(start)
			log.Flush()
		})
		require.NoError(b, <-results)
	}
}
