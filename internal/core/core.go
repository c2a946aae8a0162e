// Package core assembles the deterministic part of a node: storage, transport,
// replicas, catch-up and the control plane. It has no client interface and touches
// the outside world only through its Environment, so the same code runs in a real
// process (package node) and in a simulation (package coretest).
package core

import (
	"cmp"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/control/cluster"
	"github.com/churnlog/churnlog/internal/core/control/clustertime"
	"github.com/churnlog/churnlog/internal/core/control/load"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/control/recovery"
	"github.com/churnlog/churnlog/internal/core/data/catchup"
	"github.com/churnlog/churnlog/internal/core/data/compaction"
	"github.com/churnlog/churnlog/internal/core/data/pacing"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/data/remote"
	"github.com/churnlog/churnlog/internal/core/data/repair"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/peer/health"
	"github.com/churnlog/churnlog/internal/core/peer/network"
	"github.com/churnlog/churnlog/internal/core/peer/transport"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/service/coordinator"
	"github.com/churnlog/churnlog/internal/core/service/forward"
	"github.com/churnlog/churnlog/internal/core/service/remoteadmin"
	"github.com/churnlog/churnlog/internal/core/service/remotegc"
	"github.com/churnlog/churnlog/internal/core/service/transaction"
	"github.com/churnlog/churnlog/internal/core/service/verify"
	"github.com/churnlog/churnlog/internal/core/service/zoneread"
	"github.com/churnlog/churnlog/internal/core/statemachine"
	"github.com/churnlog/churnlog/internal/core/storage"
	"github.com/churnlog/churnlog/internal/core/storage/objectstore"
	"github.com/churnlog/churnlog/internal/core/storage/segment"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

// Environment is everything through which a Core affects or observes the world.
type Environment struct {
	Scheduler sched.Scheduler
	// Loop is the event loop, on which Network delivers its callbacks.
	Loop    sched.Queue
	Network network.Network
	FS      vfs.FS
	Random  *rand.Rand
	Logger  *slog.Logger
	// OnRetired is called on the loop when the node learns that it was removed or replaced.
	OnRetired func()
	// OnFailure is called on the loop with an error after which the node must stop.
	OnFailure func(error)
	// ReadMachineCounters is that of cluster.Config.
	ReadMachineCounters func() load.MachineCounters
	// MaxOpenSegmentCount is segment.Config.MaxOpenFileCount.
	MaxOpenSegmentCount int
	// OpenObjectStore gives access to remote storage. Without it, every request to the store is refused.
	OpenObjectStore objectstore.Opener
	// YieldThread is compaction.Config.YieldThread.
	YieldThread func()
}

// Config holds the settings of a node.
type Config struct {
	Name             string
	Zone             string
	DataDirectory    string
	RuntimeDirectory string
	// CheckRuntimeDirectory returns an error if another user could forge a marker in path.
	CheckRuntimeDirectory func(path string) error

	PeerListenAddress   string
	AdvertisedAddresses network.Addresses
	JoinAddresses       []string
	// ExpectedClusterID, unless zero, is the only cluster that the node joins.
	ExpectedClusterID identity.ClusterID
	DeadNodeTimeout   time.Duration

	// Zero selects the default of each size. A simulation lowers them to reach file
	// recycling and long transfers with little data.
	WALFileBytes      int64
	WALBudgetBytes    int64
	BusyLinkBytes     int
	CatchUpChunkBytes int64 // also limits the chunks of repairs
	// CatchUpBytesPerSecond limits what the node receives. Zero selects the default of package catchup.
	CatchUpBytesPerSecond int64
	// Zero selects the defaults of package repair.
	ScrubInterval       time.Duration
	ScrubBytesPerSecond int64
	RemoteLimits        remote.Limits
	CompactionLimits    compaction.Limits
	// BufferScale multiplies the limits on queued bytes, and is the number of queues that write segments. The default is 1.
	BufferScale int
	// MaxReplicaCount is the share of the memory budget that replicas have. Zero is unlimited.
	MaxReplicaCount int
	// MaxProducerBytes is partition.ProducerMemory.MaxBytes.
	MaxProducerBytes int64
	// Versions defaults to version.Supported. Tests set it to stand for another release.
	Versions version.Range

	Instrumentation replica.Instrumentation
}

// Core is one node without its client interfaces.
type Core struct {
	Store          *storage.Store
	Segments       *segment.Store
	ProducerMemory partition.ProducerMemory

	// These are nil until Start.
	Clock     *clustertime.Clock
	Transport *transport.Transport
	Health    *health.Monitor
	Host      *replica.Host
	CatchUp   *catchup.Service
	Repair    *repair.Service
	Agent     *cluster.Agent
	Router    *forward.Router
	ZoneReads *zoneread.Service
	Verifier  *verify.Service
	Recovery  *recovery.Service
	Groups    *coordinator.Service

	Transactions *transaction.Service

	Compaction      *compaction.Service
	Remote          *remote.Service
	RemoteCollector *remotegc.Collector
	RemoteAdmin     *remoteadmin.Service

	environment Environment
	config      Config
	bootID      identity.BootID
	fileQueues  []sched.Queue
	indexQueue  sched.ReadQueue
	refills     refillMeter
	userPoll    userPoll
}

// Open loads the data directory. It blocks, so it must not be called on the loop.
// The life of a Core is Open, Start, Stop, Close.
func Open(environment Environment, config Config) (*Core, error) {
	config.Versions = cmp.Or(config.Versions, version.Supported)
	refills := refillMeter{logger: environment.Logger, startTime: environment.Loop.Now()}
	bootID := identity.NewBootID(environment.Random)
	fileQueue := environment.Scheduler.NewQueue("files")
	store, err := storage.Open(storage.Config{
		FS:               environment.FS,
		DataDirectory:    config.DataDirectory,
		RuntimeDirectory: config.RuntimeDirectory,
		Name:             config.Name,
		BootID:           bootID,
		Random:           environment.Random,
		Scheduler:        environment.Scheduler,
		Loop:             environment.Loop,
		FileQueue:        fileQueue,
		Logger:           environment.Logger,
		OnFailure:        environment.OnFailure,
		HasTombstone:     segment.HasTombstone,
		ListFiles:        partition.ListFiles,
		WALFileBytes:     config.WALFileBytes,
		WALBudgetBytes:   config.WALBudgetBytes,

		MaxWALBudgetScale:     config.BufferScale,
		CheckRuntimeDirectory: config.CheckRuntimeDirectory,
		NewRetiredPredicate:   cluster.NewRetiredPredicate,
	})
	if err != nil {
		fileQueue.Close()
		return nil, err
	}
	var writeQueues []sched.Queue
	for range config.BufferScale - 1 {
		writeQueues = append(writeQueues, environment.Scheduler.NewQueue("files"))
	}
	indexQueue := environment.Scheduler.NewReadQueue("retention-indexes")
	segments := segment.NewStore(segment.Config{
		FS:        store.GetMachineFS(),
		FileQueue: fileQueue,
		ReadQueue: indexQueue,
		OnFailure: store.Fail,
		OnNoSpace: store.ReportNoSpace,
		Logger:    environment.Logger,

		WriteQueues:      writeQueues,
		BufferScale:      config.BufferScale,
		MaxOpenFileCount: environment.MaxOpenSegmentCount,
	})
	err = store.VisitDormantReplicas(func(directory string, machineState []byte) error {
		return partition.LoadTombstones(segments, directory, machineState)
	})
	if err != nil {
		closeQueues(append(writeQueues, fileQueue))
		segments.Close()
		return nil, errors.Join(err, store.Close())
	}
	return &Core{
		Store: store, Segments: segments, ProducerMemory: partition.ProducerMemory{MaxBytes: config.MaxProducerBytes},
		environment: environment, config: config, bootID: bootID, fileQueues: append(writeQueues, fileQueue), indexQueue: indexQueue, refills: refills,
	}, nil
}

func closeQueues(queues []sched.Queue) {
	for _, queue := range queues {
		queue.Close()
	}
}

// Start creates the components that live on the loop, listens for peers, and joins
// or resumes the cluster. It runs on the loop. The caller must call Stop even if it fails.
func (c *Core) Start() error {
	environment, config := c.environment, c.config
	c.Clock = c.newClock()
	c.Transport = transport.New(transport.Config{
		Loop:          environment.Loop,
		Network:       environment.Network,
		Random:        environment.Random,
		Logger:        environment.Logger,
		BootID:        c.bootID,
		ListenAddress: config.PeerListenAddress,
		Addresses:     config.AdvertisedAddresses,
		Versions:      config.Versions,
		BusyLinkBytes: config.BusyLinkBytes,
	})
	c.Health = health.NewMonitor(environment.Loop.Now())
	c.Health.Sensors.GetReceivedBytes = c.Transport.GetReceivedBytes
	c.Health.Sensors.ListSilentSources = func() []identity.NodeID { return c.CatchUp.ListSilentSources() }
	c.Host = replica.NewHost(replica.Config{
		BootID:                c.bootID,
		Loop:                  environment.Loop,
		Random:                environment.Random,
		Logger:                environment.Logger,
		Store:                 c.Store,
		Transport:             c.Transport,
		Health:                c.Health,
		IsInMaintenance:       c.isInMaintenance,
		GetStallPolicy:        c.getStallPolicy,
		GetBusyTime:           c.getBusyTime,
		IsNodeDown:            func(nodeID identity.NodeID) bool { return c.Agent.IsDownForMoves(nodeID) },
		IsAppendSuspended:     c.isAppendSuspended,
		NewTasks:              c.newTasks,
		CheckCommand:          c.checkCommand,
		NewMachine:            c.newMachine,
		GetAgreedTime:         c.Clock.GetAgreedTime,
		SyncMetadata:          func(done func(error)) { c.Agent.SyncView(func(_ *metadata.View, err error) { done(err) }) },
		GetWriteBacklogBytes:  c.Segments.GetBacklogBytes,
		GetUnwrittenBytes:     c.Segments.GetUnwrittenBytes,
		BufferScale:           config.BufferScale,
		IsDiskFaulty:          func() bool { return c.Repair.IsDiskFaulty() },
		StartTransfer:         func(request catchup.Request) *catchup.Transfer { return c.CatchUp.Start(request) },
		OnFailure:             environment.OnFailure,
		Instrumentation:       config.Instrumentation,
		IsSoleReplicaOutdated: func(groupID identity.GroupID) bool { return c.Agent.IsSoleReplicaOutdated(groupID) },
		GetKnownLeaderTerm:    func(groupID identity.GroupID) raft.Term { return c.Agent.GetLeader(groupID).Term },
		ConfirmConfiguration: func(groupID identity.GroupID, configuration raft.Configuration, done func(bool)) {
			c.Agent.ConfirmConfiguration(groupID, configuration, done)
		},
	})
	c.Compaction = c.newCompactionService()
	c.CatchUp = catchup.NewService(catchup.Config{
		Loop:              environment.Loop,
		Scheduler:         environment.Scheduler,
		FS:                c.Store.GetMachineFS(),
		Transport:         c.Transport,
		Disk:              vfs.GetBulkScheduler(environment.FS),
		Volume:            c.Store,
		Replicas:          c.Host,
		Random:            environment.Random,
		Logger:            environment.Logger,
		OnFailure:         c.Store.Fail,
		ChunkBytes:        config.CatchUpChunkBytes,
		ListPolicies:      c.listCopyPolicies,
		MaxBytesPerSecond: config.CatchUpBytesPerSecond,
	})
	c.Repair = repair.NewService(repair.Config{
		Loop:                environment.Loop,
		Scheduler:           environment.Scheduler,
		FS:                  c.Store.GetMachineFS(),
		DataDirectory:       config.DataDirectory,
		Transport:           c.Transport,
		Host:                c.Host,
		Logger:              environment.Logger,
		ChunkBytes:          config.CatchUpChunkBytes,
		MayFreeExpiredBytes: c.mayFreeExpiredBytes,
		ScrubInterval:       config.ScrubInterval,
		ScrubBytesPerSecond: config.ScrubBytesPerSecond,
	})
	c.Agent = cluster.NewAgent(cluster.Config{
		BootID:               c.bootID,
		Loop:                 environment.Loop,
		Scheduler:            environment.Scheduler,
		Random:               environment.Random,
		Logger:               environment.Logger,
		Store:                c.Store,
		Transport:            c.Transport,
		Host:                 c.Host,
		Clock:                c.Clock,
		Health:               c.Health,
		Zone:                 config.Zone,
		Addresses:            config.AdvertisedAddresses,
		Versions:             config.Versions,
		JoinAddresses:        config.JoinAddresses,
		ExpectedClusterID:    config.ExpectedClusterID,
		DeadNodeTimeout:      config.DeadNodeTimeout,
		ReadMachineCounters:  environment.ReadMachineCounters,
		MaxReplicaCount:      config.MaxReplicaCount,
		ListTransfers:        c.CatchUp.ListProgress,
		ResetOffsets:         c.resetOffsets,
		ListDamagedGroups:    c.Repair.ListDamagedGroups,
		DescribeRemoteHealth: c.describeRemoteHealth,
		OnView:               c.observeView,
		OnSettings:           c.applySettings,
		OnRetired:            c.handleRetirement,
		OnFailure:            environment.OnFailure,
	})
	c.Router = forward.NewRouter(forward.Config{
		Loop:      environment.Loop,
		Scheduler: environment.Scheduler,
		Random:    environment.Random,
		Transport: c.Transport,
		Host:      c.Host,
		Cluster:   c.Agent,
		Logger:    environment.Logger,
	})
	c.ZoneReads = zoneread.NewService(zoneread.Config{Loop: environment.Loop, Host: c.Host, Cluster: c.Agent, Router: c.Router, Random: environment.Random})
	c.Verifier = verify.NewService(verify.Config{
		Loop:      environment.Loop,
		Scheduler: environment.Scheduler,
		Transport: c.Transport,
		Host:      c.Host,
		Agent:     c.Agent,
	})
	c.Recovery = recovery.NewService(recovery.Config{
		BootID:    c.bootID,
		Loop:      environment.Loop,
		Transport: c.Transport,
		Host:      c.Host,
		Agent:     c.Agent,
		Logger:    environment.Logger,

		JoinAddresses: config.JoinAddresses,
	})
	c.Groups = coordinator.NewService(coordinator.Config{
		Scheduler: environment.Scheduler,
		Loop:      environment.Loop,
		Logger:    environment.Logger,
		Clock:     c.Clock,
		Router:    c.Router,
		Host:      c.Host,
		Agent:     c.Agent,
	})
	c.Transactions = transaction.NewService(transaction.Config{
		Loop:   environment.Loop,
		Random: environment.Random,
		Logger: environment.Logger,
		Clock:  c.Clock,
		Router: c.Router,
		Host:   c.Host,
		Agent:  c.Agent,
	})
	c.startRemoteStorage()
	c.startUserPoll()
	if err := c.Transport.Listen(); err != nil {
		return err
	}
	c.Agent.Start()
	c.Recovery.FinishFork()
	return nil
}

// Stop ends all activity on the loop, where it runs.
func (c *Core) Stop() {
	c.userPoll.step.Stop()
	c.ZoneReads.Close()
	c.Groups.Close()
	c.Transactions.Close()
	c.Agent.Close()
	// Closing the service first keeps the cursors of transfers for the next process.
	c.CatchUp.Close()
	c.Host.Close()
	// The machines are closed, so the reads for which these wait fail at once.
	c.Router.Close()
	c.stopRemoteStorage()
	c.Verifier.Close()
	c.Repair.Close()
	c.Compaction.Close()
	c.Transport.Close()
	c.Store.Stop()
}

// Close releases the data directory. The loop must have ended.
func (c *Core) Close() error {
	err := c.Store.Close()
	c.indexQueue.Close()
	closeQueues(c.fileQueues)
	c.Segments.Close()
	return err
}

// machineFactories has the constructor of each kind of machine. directory is that of the replica.
var machineFactories = map[statemachine.Kind]func(c *Core, assignment replica.Assignment, directory string) statemachine.Machine{
	statemachine.KindMetadata: func(c *Core, _ replica.Assignment, _ string) statemachine.Machine {
		return c.Agent.NewMetadataMachine()
	},
	statemachine.KindPartition: (*Core).newPartitionMachine,
	statemachine.KindCoordinator: func(c *Core, _ replica.Assignment, _ string) statemachine.Machine {
		return coordinator.NewMachine(c.Agent.GetView)
	},
}

func (c *Core) newMachine(assignment replica.Assignment, directory string) statemachine.Machine {
	return machineFactories[assignment.Kind](c, assignment, directory)
}

func (c *Core) newPartitionMachine(assignment replica.Assignment, directory string) statemachine.Machine {
	groupID := assignment.GroupID
	for _, fileName := range c.Store.TakeShortFiles(assignment.ReplicaID) {
		c.Repair.ReportDamage(groupID, fileName)
	}
	return partition.NewMachine(partition.Config{
		Segments:  c.Segments,
		Directory: directory,
		GetPolicy: func() partition.Policy { return c.getPolicy(groupID) },
		OnDamage:  func(fileName string) { c.Repair.ReportDamage(groupID, fileName) },

		ProducerMemory: &c.ProducerMemory,
		RemoteReader:   c.newRemoteReader(groupID),
	})
}

func (c *Core) checkCommand(machine statemachine.Machine, command []byte) error {
	if machine, isPartition := machine.(*partition.Machine); isPartition && c.ProducerMemory.IsExhausted() {
		return machine.CheckCommand(command)
	}
	return nil
}

func (c *Core) listCopyPolicies(groupIDs []identity.GroupID) []pacing.Policy {
	view := c.Agent.GetView()
	if view == nil { // only a controller replica can be open
		return slices.Repeat([]pacing.Policy{{ReservedFraction: 1}}, len(groupIDs))
	}
	return view.ListCopyPolicies(groupIDs, c.Agent.GetNodeID(), c.Agent.IsLive)
}

func (c *Core) mayFreeExpiredBytes() bool {
	return c.Store.GetDiskLevel() != storage.DiskNormal && c.Agent.GetView().Supports(version.ExpiredByteHoles)
}

func (c *Core) handleRetirement() {
	c.Transport.EndLinks()
	c.userPoll.step.Schedule()
	c.environment.OnRetired()
}

func (c *Core) observeView(view *metadata.View) {
	c.observeRemoteStore(view)
	if view.Supports(version.CheckpointCopies) {
		c.Store.EnableCheckpointCopies()
	}
	c.refills.observeView(view, c.Agent.GetNodeID(), c.CatchUp.GetStats().ReceivedBytes, c.environment.Loop.Now())
}

func (c *Core) resetOffsets(partitionIDs []identity.GroupID, done func([]identity.GroupID, error)) {
	c.Transactions.AbortAfterRecovery(partitionIDs, func(err error) {
		if err != nil {
			done(nil, err)
			return
		}
		c.Groups.ResetOffsets(partitionIDs, done)
	})
}

func (c *Core) isAppendSuspended(groupID identity.GroupID) bool {
	view := c.Agent.GetView()
	return view != nil && view.NeedsOffsetReset(groupID)
}

func (c *Core) isInMaintenance(nodeID identity.NodeID) bool {
	view := c.Agent.GetView()
	if view == nil {
		return false
	}
	node, _ := view.GetNode(nodeID)
	return node.IsInMaintenance()
}

// getPolicy returns the zero Policy, which deletes nothing, for a group that has left the view.
func (c *Core) getPolicy(groupID identity.GroupID) partition.Policy {
	view := c.Agent.GetView()
	group, _ := view.GetGroup(groupID)
	topic, _ := view.GetTopicByID(group.TopicID)
	retentionTime, retentionBytes := topic.Settings.GetRetention()
	return partition.Policy{
		RetentionTime:  retentionTime,
		SegmentMillis:  topic.Settings.SegmentMillis,
		RetentionBytes: retentionBytes,
		SegmentBytes:   topic.Settings.SegmentBytes,
		IsDeleting:     topic.IsDeleting,

		IsCompacted:            topic.Settings.Compaction.Policy.Compacts(),
		MaxCompactionLagMillis: topic.Settings.Compaction.MaxLagMillis,
		DemotesProducers:       view.Supports(version.IdleProducers),
		ReplicatesLateCommits:  view.Supports(version.LateCommits),
	}
}
