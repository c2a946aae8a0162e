package kafka

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"go.uber.org/goleak"
	"golang.org/x/sync/errgroup"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/storage/segment"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
	"github.com/churnlog/churnlog/internal/platform/eventloop"
	"github.com/churnlog/churnlog/internal/platform/ossched"
	"github.com/churnlog/churnlog/internal/platform/wakeup"
)

// testTimeout bounds every wait. It is below maxFetchWait and the default stall
// timeout, so a test fails if it depends on either.
const testTimeout = 20 * time.Second

// workerCount is the number of I/O loops of each harness.
var workerCount int

// TestMain runs the tests with all connections on the core loop, and again while they move between several loops.
func TestMain(m *testing.M) { goleak.VerifyTestMain(allLoopCounts{m}) }

type allLoopCounts struct{ *testing.M }

func (m allLoopCounts) Run() (exitCode int) {
	exitCode = m.M.Run()
	for _, name := range []string{"test.fuzz", "test.bench", "test.list"} {
		if flag.Lookup(name).Value.String() != "" {
			return exitCode
		}
	}
	workerCount = 3
	fmt.Printf("with %d I/O loops:\n", workerCount)
	return max(exitCode, m.M.Run())
}

// startLoops returns a pool whose strands change their loops every few milliseconds, until stop.
func startLoops(t testing.TB, main *eventloop.Loop) (pool *eventloop.Pool, stop func()) {
	pool, err := eventloop.NewPool(main, workerCount)
	require.NoError(t, err)
	pool.ActivateWorkers(workerCount)
	ctx, cancel := context.WithCancel(context.Background())
	var moving sync.WaitGroup
	moving.Go(func() {
		for step := 0; workerCount > 0 && wakeup.Sleep(ctx, 3*time.Millisecond); step++ {
			pool.ActivateWorkers(workerCount - step%(workerCount+1))
		}
	})
	return pool, func() {
		cancel()
		moving.Wait()
		pool.Close()
	}
}

// harness is one server that listens on the loopback ports of all nodes, so a client
// reaches it through any advertised broker.
type harness struct {
	transactions fakeTransactions
	t            testing.TB
	server       *Server
	address      string
	loop         *eventloop.Loop
	// pauseMutex keeps two calls of runOnLoop from pausing different loops.
	pauseMutex sync.Mutex
	cluster    *fakeCluster
	replicas   *fakeReplicas
	// servedListenerCount is the number of calls of Serve that have not returned.
	servedListenerCount atomic.Int64
}

// newHarness starts a server with the limits of config. Its cleanup checks that the
// server shuts down gracefully and has released all memory.
func newHarness(t testing.TB, config Config) *harness {
	listeners, addresses := openListeners(t)
	loop, err := eventloop.New()
	require.NoError(t, err)
	pool, stopLoops := startLoops(t, loop)
	fileQueue := ossched.System{}.NewQueue("file")
	logger := slog.New(slog.DiscardHandler)
	segments := segment.NewStore(segment.Config{
		FS: vfstest.New(), FileQueue: fileQueue, OnFailure: func(err error) { t.Error(err) }, Logger: logger,
	})
	h := &harness{
		t: t, address: addresses[0], loop: loop, cluster: newFakeCluster(addresses),
		replicas: &fakeReplicas{loop: loop, segments: segments, groups: map[identity.GroupID]*fakeGroup{}},
	}
	config.Loops, config.Cluster, config.Logger, config.GetCommandTime = pool, h.cluster, logger, time.Now
	config.DataDirectory, config.GetDiskUsage = "/data", func() vfs.Usage { return vfs.Usage{TotalBytes: 1000, AvailableBytes: 600} }
	if config.Replicas == nil {
		config.Replicas = h.replicas
	}
	config.Router = fakeRouter{h.replicas, h.cluster}
	if config.Groups == nil {
		config.Groups = unavailableGroups
	}
	config.Transactions = &h.transactions
	h.server = NewServer(config)
	var serving errgroup.Group
	for _, listener := range listeners {
		h.servedListenerCount.Add(1)
		serving.Go(func() error {
			defer h.servedListenerCount.Add(-1)
			return h.server.Serve(listener)
		})
	}

	t.Cleanup(func() {
		ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
		defer cancel()
		require.NoError(t, h.server.Shutdown(ctx))
		require.NoError(t, serving.Wait())
		stopLoops()
		loop.Close()
		for _, group := range h.replicas.groups {
			group.machine.Close()
		}
		fileQueue.Close()
		segments.Close()
		stats := h.server.GetStats()
		require.Zero(t, stats.RequestMemoryBytes)
		require.Zero(t, stats.ResponseMemoryBytes)
	})
	return h
}

func openListeners(t testing.TB) (listeners []net.Listener, addresses []string) {
	for range testNodeCount {
		listener, err := Listen("127.0.0.1:0")
		require.NoError(t, err)
		listeners, addresses = append(listeners, listener), append(addresses, listener.Addr().String())
	}
	return listeners, addresses
}

func (h *harness) createTopic(name string, partitionCount int) (topic metadata.Topic) {
	h.cluster.updateState(func(state *clusterState) {
		id := identity.Token{0: 0xff, 1: byte(state.committedView.Version), 2: byte(state.committedView.Version >> 8)}
		require.NoError(h.t, state.createTopic(controller.CreateTopic{ID: id, Name: name, PartitionCount: partitionCount}))
		topic, _ = state.committedView.GetTopic(name)
	})
	return topic
}

func (h *harness) setMaxBatchBytes(topic metadata.Topic, maxBatchBytes int) {
	h.cluster.updateState(func(state *clusterState) {
		state.mustCommit(metadata.Operation{AlterTopic: &metadata.AlterTopic{ID: topic.ID, MaxBatchBytes: &maxBatchBytes}})
	})
}

// runOnLoop runs task while all loops are between two tasks, so it may use what the core and the connections own.
func (h *harness) runOnLoop(task func()) {
	h.pauseMutex.Lock()
	defer h.pauseMutex.Unlock()
	paused, resumed := make(chan struct{}), make(chan struct{})
	defer close(resumed)
	for _, loop := range h.server.config.Loops.ListLoops() {
		loop.Post(func() {
			paused <- struct{}{}
			<-resumed
		})
		<-paused
	}
	task()
}

// listConnections must be called within runOnLoop.
func (h *harness) listConnections() (connections []*connection) {
	for _, s := range h.server.shards {
		connections = slices.AppendSeq(connections, maps.Keys(s.connections))
	}
	return connections
}

// getConnection returns the server's only connection.
func (h *harness) getConnection() *connection {
	var connections []*connection
	h.runOnLoop(func() { connections = h.listConnections() })
	require.Len(h.t, connections, 1)
	return connections[0]
}

func (h *harness) updateGroup(id identity.GroupID, update func(*fakeGroup)) {
	h.runOnLoop(func() { update(h.replicas.getGroup(id)) })
}

// appendBatches commits count copies of batch without a Produce request.
func (h *harness) appendBatches(id identity.GroupID, batch []byte, count int) {
	command := partition.EncodeAppend(batch, time.Now())
	h.updateGroup(id, func(group *fakeGroup) {
		for range count {
			group.applyCommand(command)
		}
	})
}

// waitUntil evaluates condition on the loop until it holds.
func (h *harness) waitUntil(description string, condition func() bool) {
	h.t.Helper()
	require.Eventually(h.t, func() (holds bool) {
		h.runOnLoop(func() { holds = condition() })
		return holds
	}, testTimeout, time.Millisecond, description)
}

func (h *harness) waitForLongPolls(count int) {
	h.t.Helper()
	h.waitUntil("long polls have started", func() bool { return h.replicas.watchCount >= count })
}

func (h *harness) newClient(options ...kgo.Opt) *kgo.Client {
	client, err := kgo.NewClient(append(options, kgo.SeedBrokers(h.address))...)
	require.NoError(h.t, err)
	h.t.Cleanup(client.Close)
	return client
}

func newTestContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx
}

// listVersions returns every advertised version of an API.
func listVersions(key kmsg.Key) []int16 {
	api := (&Server{apis: listAPIs()}).findAPI(key)
	var versions []int16
	for version := api.minVersion; version <= api.maxVersion; version++ {
		versions = append(versions, version)
	}
	return versions
}
