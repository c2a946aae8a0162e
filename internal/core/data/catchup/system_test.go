package catchup

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
	"github.com/churnlog/churnlog/internal/platform/eventloop"
	"github.com/churnlog/churnlog/internal/platform/osfs"
	"github.com/churnlog/churnlog/internal/platform/ossched"
	"github.com/churnlog/churnlog/internal/platform/tcpnet"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// diskMachine serves a testLog from real files.
type diskMachine struct {
	*testMachine
	directory string
}

func (m diskMachine) ReadFile(name string, offset int64, buffer []byte) error {
	file, err := osfs.FS.Open(filepath.Join(m.directory, name))
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = file.ReadAt(buffer, offset)
	return err
}

// systemPair is a source and a receiver with real goroutines, sockets and files.
// All groups of the source have the same content.
type systemPair struct {
	t          testing.TB
	receiver   *Service
	log        testLog
	groupCount identity.GroupID
}

func newSystemPair(t testing.TB, groupCount identity.GroupID, groupBytes int64) *systemPair {
	pair := &systemPair{t: t, log: testLog{end: groupBytes, fileBytes: 64 << 20}, groupCount: groupCount}
	machine, replicas := diskMachine{&testMachine{log: &pair.log}, t.TempDir()}, testReplicas{}
	require.NoError(t, machine.writeFiles(osfs.FS, machine.directory))
	require.NoError(t, machine.sync())
	for index := range groupCount {
		replicas[2+index] = machine
	}
	source := startSystemService(t, leaderID, replicas, "")
	pair.receiver = startSystemService(t, receiverID, nil, source.config.Transport.GetListenAddress())
	return pair
}

func startSystemService(t testing.TB, nodeID identity.NodeID, replicas testReplicas, peerAddress string) *Service {
	loop, err := eventloop.New()
	require.NoError(t, err)
	loops, err := eventloop.NewPool(loop, 0)
	require.NoError(t, err)
	tcp := tcpnet.New(loops, nil, tcpnet.DefaultMaxConnectionCount)
	service, err := sched.Await(t.Context(), loop, func(done func(*Service, error)) {
		done(startService(Config{
			Loop: loop, Scheduler: ossched.System{}, FS: osfs.FS, Volume: unlimitedVolume{}, Replicas: replicas, Random: rand.New(rand.NewPCG(1, 1)),
			OnFailure: func(err error) { t.Error(err) }, MaxBytesPerSecond: 1 << 40,
		}, nodeID, tcp, "127.0.0.1:0", func(identity.NodeID) string { return peerAddress }))
	})
	require.NoError(t, err)
	t.Cleanup(func() {
		loop.Post(service.Close)
		loop.Post(service.config.Transport.Close)
		tcp.Close()
		loop.Close()
	})
	return service
}

// transferAll copies every group to its own subdirectory of directory.
func (p *systemPair) transferAll(directory string) {
	ctx, cancel := context.WithTimeout(p.t.Context(), testTimeout)
	defer cancel()
	_, err := sched.Await(ctx, p.receiver.config.Loop, func(done func(struct{}, error)) {
		remainingCount := p.groupCount
		for index := range p.groupCount {
			p.receiver.Start(Request{
				GroupID: 2 + index, Directory: filepath.Join(directory, fmt.Sprint(index)), Machine: &testMachine{log: &testLog{}},
				Target: raft.CatchUp{Sources: []identity.Member{{ReplicaID: 1, NodeID: leaderID}}},
				Done: func(raft.Checkpoint, []byte) {
					if remainingCount--; remainingCount == 0 {
						done(struct{}{}, nil)
					}
				},
			})
		}
	})
	require.NoError(p.t, err)
}

func TestTransferOverLoopbackToDisk(t *testing.T) {
	pair, directory := newSystemPair(t, 3, 12<<20+1), t.TempDir()
	pair.transferAll(directory)
	for index := range pair.groupCount {
		verifyFiles(t, osfs.FS, filepath.Join(directory, fmt.Sprint(index)), pair.log)
	}
}

// BenchmarkTransfer copies from the page cache to the disk, without a rate limit. It
// also reports the latency of a concurrent writer that behaves as the WAL does.
func BenchmarkTransfer(b *testing.B) {
	for _, shape := range []struct {
		groupCount identity.GroupID
		groupBytes int64
	}{{1, 512 << 20}, {32, 16 << 20}, {400, 16 << 10}, {400, 0}} {
		b.Run(fmt.Sprintf("groups=%d/bytes=%d", shape.groupCount, shape.groupBytes), func(b *testing.B) {
			pair, directory, probe := newSystemPair(b, shape.groupCount, shape.groupBytes), b.TempDir(), newSyncProbe(b)
			b.SetBytes(int64(shape.groupCount) * shape.groupBytes)
			b.ReportAllocs()
			for b.Loop() {
				probe.measureDuring(func() { pair.transferAll(directory) })
				b.StopTimer()
				require.NoError(b, os.RemoveAll(directory))
				b.StartTimer()
			}
			slices.Sort(probe.latencies)
			b.ReportMetric(probe.latencies[len(probe.latencies)/2].Seconds()*1000, "sync-p50-ms")
			b.ReportMetric(probe.latencies[len(probe.latencies)*99/100].Seconds()*1000, "sync-p99-ms")
		})
	}
}

// syncProbe overwrites and syncs one block repeatedly.
type syncProbe struct {
	b         *testing.B
	file      vfs.File
	latencies []time.Duration
}

func newSyncProbe(b *testing.B) *syncProbe {
	file, err := osfs.FS.OpenOrCreate(filepath.Join(b.TempDir(), "probe"))
	require.NoError(b, err)
	b.Cleanup(func() { file.Close() })
	return &syncProbe{b: b, file: file}
}

// measureDuring records one latency per millisecond that a write would have waited,
// so a slow sync counts for every append that it delays.
func (p *syncProbe) measureDuring(action func()) {
	var isStopped atomic.Bool
	var writer sync.WaitGroup
	writer.Go(func() {
		block, ticker := make([]byte, 4<<10), time.NewTicker(time.Millisecond)
		for isLast := false; !isLast; <-ticker.C {
			startedAt := time.Now()
			_, err := p.file.WriteAt(block, 0)
			if err := errors.Join(err, p.file.Sync()); err != nil {
				p.b.Error(err)
			}
			for latency := time.Since(startedAt); latency > 0; latency -= time.Millisecond {
				p.latencies = append(p.latencies, latency)
			}
			isLast = isStopped.Load()
		}
	})
	defer writer.Wait()
	defer isStopped.Store(true)
	action()
}

type unlimitedVolume struct{}

func (unlimitedVolume) GetUsage() vfs.Usage { return vfs.Usage{} }
func (unlimitedVolume) IsExhausted() bool   { return false }
func (unlimitedVolume) RecordGrowth(int64)  {}
func (unlimitedVolume) ReportNoSpace()      {}
