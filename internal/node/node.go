// Package node runs a core.Core in a real process, with its Kafka and admin listeners.
package node

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/api/kafka"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core"
	"github.com/churnlog/churnlog/internal/core/control/cluster"
	"github.com/churnlog/churnlog/internal/core/service/telemetry"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
	"github.com/churnlog/churnlog/internal/platform/auth"
	"github.com/churnlog/churnlog/internal/platform/eventloop"
	"github.com/churnlog/churnlog/internal/platform/hugepage"
	"github.com/churnlog/churnlog/internal/platform/logging"
	"github.com/churnlog/churnlog/internal/platform/osfs"
	"github.com/churnlog/churnlog/internal/platform/ossched"
	"github.com/churnlog/churnlog/internal/platform/tcpnet"
	"github.com/churnlog/churnlog/internal/platform/tracing"
)

const (
	// openRetryInterval separates the attempts to start on a disk without any free space.
	openRetryInterval = 2 * time.Second
	// closeTimeout limits the wait for the responses in progress when a listener closes.
	closeTimeout = time.Second
)

type node struct {
	config      Config
	descriptors descriptorBudget
	loop        *eventloop.Loop
	// loops adds the I/O loops to loop while the node serves clients.
	loops *eventloop.Pool
	// peerLoops may add one for the peer sockets.
	peerLoops  *eventloop.Pool
	core       *core.Core
	kafka      *kafka.Server
	traffic    *tracing.TrafficMeter
	telemetry  *telemetry.Service
	traces     tracing.Collector
	monitor    *tracing.Monitor
	startTime  time.Time
	logLimiter *logging.Limiter
	watchdog   exitWatchdog
	// authenticator is nil without a secret file.
	authenticator *auth.Authenticator
	// isRestart is true if the data directory had a node ID before the core started.
	isRestart bool

	retired  chan struct{} // closed on retirement
	failures chan error    // holds the first fatal error
}

// Run runs a node until ctx ends, the node is retired, or a fatal error occurs. It
// returns nil in the first two cases, after clients have had time to move elsewhere.
// After any other result the process must exit, because a disk operation may still be running.
func Run(ctx context.Context, config Config) error {
	logLimiter := logging.NewLimiter(config.Logger.Handler())
	defer logLimiter.Flush()
	config.Logger = logLimiter.NewLogger()
	for {
		err := runWithExitWatchdog(func(watchdog exitWatchdog) error { return runIncarnation(ctx, config, logLimiter, watchdog) })
		if !errors.Is(err, cluster.ErrMustRejoin) || errors.Is(err, errExitTimeout) {
			return err
		}
	}
}

func runIncarnation(ctx context.Context, config Config, logLimiter *logging.Limiter, watchdog exitWatchdog) (err error) {
	if err := config.Validate(); err != nil {
		return err
	}
	if err := config.deriveAdvertisedAddresses(); err != nil {
		return err
	}
	size := loadCapacity(config.MemoryBytes)
	config.BufferScale = cmp.Or(config.BufferScale, size.getBufferScale())
	config.MaxReplicaCount, config.MaxProducerBytes = size.getMaxReplicaCount(), size.getMaxProducerBytes()
	descriptors, err := loadDescriptorBudget(size)
	if err != nil {
		return err
	}
	machine := watchMachine(ctx)
	defer machine.stop()
	ctx = machine.exitCtx
	watchdog.startTimeoutAfter(ctx, config.ShutdownTimeout)
	loop, err := eventloop.New()
	if err != nil {
		return err
	}
	defer loop.Close()
	n := &node{
		config:      config,
		startTime:   time.Now(),
		descriptors: descriptors,
		logLimiter:  logLimiter,
		watchdog:    watchdog,
		loop:        loop,
		retired:     make(chan struct{}),
		failures:    make(chan error, 1),
	}
	peerSecurity, err := n.loadSecret()
	if err != nil {
		return err
	}
	openObjectStore, err := config.newObjectStoreOpener()
	if err != nil {
		return err
	}
	if n.peerLoops, err = eventloop.NewPool(loop, min(descriptors.ioLoopCount/minIOLoopsPerPeerLoop, 1)); err != nil {
		return err
	}
	defer n.peerLoops.Close()
	tcp := tcpnet.New(n.peerLoops, peerSecurity, descriptors.peerConnectionCount)
	fileSystem := osfs.NewPacedFS(descriptors.removedFileCount)
	defer fileSystem.Close()
	n.core, err = openCore(ctx, core.Environment{
		Scheduler: cmp.Or[sched.Scheduler](config.Scheduler, ossched.System{}),
		Loop:      n.loop,
		Network:   tcp,
		FS:        fileSystem,
		Random:    newRandom(),
		Logger:    config.Logger,
		OnRetired: sync.OnceFunc(func() { close(n.retired) }),
		OnFailure: n.reportFailure,

		ReadMachineCounters: newMachineCounterReader(n.loop),
		OpenObjectStore:     openObjectStore,
		YieldThread:         ossched.YieldThread,
		MaxOpenSegmentCount: descriptors.segmentFileCount,
	}, config.Config)
	if n.core == nil {
		return err
	}
	defer func() {
		watchdog.startTimeout(err)
		n.loop.Post(n.core.Stop)
		tcp.Close()
		n.loop.Close()
		if machine.isStopping() {
			config.Logger.Info("writing a shutdown record, because the machine shuts down")
			n.core.Store.RecordShutdownOnClose()
		}
		err = errors.Join(err, n.core.Close())
	}()
	n.isRestart = n.core.Store.GetIdentity().NodeID != 0
	started := make(chan error)
	n.loop.Post(func() { started <- n.core.Start() })
	if err := <-started; err != nil {
		return err
	}
	n.loop.Post(func() { n.monitor = tracing.StartMonitor(&n.traces, n.loop, newProbes(n.core, fileSystem)) })
	defer n.loop.Post(func() { n.monitor.Stop() })
	return n.serveClients(ctx)
}

// openCore waits for disk space if necessary, because an exit would only cause a
// restart loop. It returns nil twice if ctx ends first.
func openCore(ctx context.Context, environment core.Environment, config core.Config) (*core.Core, error) {
	defer holdPeerPort(ctx, config.PeerListenAddress)()
	for {
		opened, err := core.Open(environment, config)
		if !vfs.IsNoSpace(err) {
			return opened, err
		}
		environment.Logger.Warn("waiting for free disk space", "error", err)
		select {
		case <-ctx.Done():
			return nil, nil
		case <-time.After(openRetryInterval):
		}
	}
}

// serveClients runs the Kafka and admin listeners until the node has to exit.
func (n *node) serveClients(ctx context.Context) error {
	kafkaListener, err := kafka.Listen(n.config.KafkaListenAddress)
	if err != nil {
		return fmt.Errorf("--kafka-listen: %w", err)
	}
	defer kafkaListener.Close()
	adminListener, err := admin.Listen(n.config.AdminListenAddress, n.authenticator, n.descriptors.adminConnectionCount)
	if err != nil {
		return fmt.Errorf("--admin-listen: %w", err)
	}
	defer adminListener.Close()

	if n.loops, err = eventloop.NewPool(n.loop, n.descriptors.ioLoopCount); err != nil {
		return err
	}
	defer n.loops.Close()
	n.loops.FollowLoad(n.peerLoops)
	defer hugepage.CollapseWhileBusy(n.loops.HasActiveWorkers)()
	n.kafka = n.newKafkaServer()
	stopTelemetry := n.startTelemetry()
	defer stopTelemetry()
	adminServer := n.newAdminServer()
	var servers sync.WaitGroup
	defer servers.Wait()
	servers.Go(func() { n.reportFailure(n.kafka.Serve(kafkaListener)) })
	servers.Go(func() { n.reportFailure(adminServer.Serve(adminListener)) })
	if n.authenticator != nil {
		watchCtx, stopWatching := context.WithCancel(ctx)
		defer stopWatching()
		servers.Go(func() { n.authenticator.WatchFiles(watchCtx) })
	}
	n.descriptors.warnIfReduced(n.config.Logger)
	addresses := n.config.AdvertisedAddresses
	n.config.Logger.Info("node started", "name", n.config.Name, "secured", n.authenticator != nil,
		"kafka_address", addresses.Kafka, "peer_address", addresses.Peer, "admin_address", addresses.Admin,
		"max_replicas", n.config.MaxReplicaCount, "max_kafka_connections", n.descriptors.kafkaConnectionCount)

	err = n.awaitExit(ctx)
	n.watchdog.startTimeout(err)

	closeCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), closeTimeout)
	defer cancel()
	if err := n.kafka.Shutdown(closeCtx); err != nil {
		n.config.Logger.Warn("closed Kafka connections that had requests in progress", "error", err)
	}
	// Admin requests are idempotent, and their clients retry through another node.
	return errors.Join(err, adminServer.Close())
}

func (n *node) newKafkaServer() *kafka.Server {
	server := kafka.NewServer(kafka.Config{
		Loops:        n.loops,
		Replicas:     n.core.Host,
		Router:       n.core.Router,
		ZoneReads:    n.core.ZoneReads,
		Cluster:      n.core.Agent,
		Groups:       n.core.Groups,
		Transactions: n.core.Transactions,
		Traces:       &n.traces,
		Logger:       n.config.Logger,

		GetCommandTime: n.core.Clock.GetCommandTime,
		Authenticator:  n.authenticator,

		ListNodesThatLoseResponses: n.core.Health.ListNodesThatLoseResponses,

		DataDirectory:      n.config.DataDirectory,
		GetDiskUsage:       n.core.Store.GetUsage,
		IsRestart:          n.isRestart,
		BufferScale:        n.config.BufferScale,
		MaxConnectionCount: n.descriptors.kafkaConnectionCount,
	})
	n.loop.Post(func() {
		n.core.Agent.SetLeaderObserver(server.HandleLeaderChange)
		n.core.ZoneReads.SetArrivalObserver(server.HandleReaderArrival)
		n.core.Health.Sensors.SampleClients = server.SampleClients
		n.core.Host.GetStallBalancer().SetExemption(server.HasHintlessClients)
	})
	return server
}

func (n *node) newAdminServer() *http.Server {
	return admin.NewServer(admin.Config{
		Name:          n.config.Name,
		Loop:          n.loop,
		Core:          n.core,
		Telemetry:     n.telemetry,
		Metrics:       n.newMetricsHandler(),
		GetTimings:    n.getTimings,
		Logger:        n.config.Logger,
		Hosts:         n.config.listHosts(),
		Authenticator: n.authenticator,
	})
}

// reportFailure makes the node exit, unless err is nil. It is safe for concurrent use.
func (n *node) reportFailure(err error) {
	if err == nil {
		return
	}
	select {
	case n.failures <- err:
	default:
	}
}

func newRandom() *rand.Rand {
	var seed [32]byte
	cryptorand.Read(seed[:])
	return rand.New(rand.NewChaCha8(seed))
}
