// Package cluster is the part of the control plane that runs on every node.
//
// An Agent makes its node a member, keeps one metadata view that only advances,
// and derives the node's replicas from it. Views and soft state (addresses,
// liveness, leader locations) travel along a tree in which each node watches one
// source, so they spread without the controller and cost its leader no fan-out.
// Calls to that leader, and its polls, follow the same tree.
// The Agent runs a controller.Controller while its node leads the controller group.
//
// Unless a method says otherwise it must be called on the event loop, where all
// callbacks run too. docs/control-plane.md describes the protocols.
package cluster

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/control/clustertime"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/lineage"
	"github.com/churnlog/churnlog/internal/core/control/load"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/data/catchup"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/peer/health"
	"github.com/churnlog/churnlog/internal/core/peer/network"
	"github.com/churnlog/churnlog/internal/core/peer/transport"
	"github.com/churnlog/churnlog/internal/core/statemachine"
	"github.com/churnlog/churnlog/internal/core/storage"
)

// Config holds the dependencies and settings of an Agent.
type Config struct {
	BootID    identity.BootID
	Loop      sched.Queue
	Scheduler sched.Scheduler
	Random    *rand.Rand
	Logger    *slog.Logger
	Store     *storage.Store
	Transport *transport.Transport
	Host      *replica.Host
	Health    *health.Monitor
	Clock     *clustertime.Clock
	// ListTransfers describes the copies that the node receives.
	ListTransfers func() []catchup.Progress
	// ReadMachineCounters, if set, must not block.
	ReadMachineCounters func() load.MachineCounters
	// ResetOffsets is that of controller.Config.
	ResetOffsets func([]identity.GroupID, func([]identity.GroupID, error))

	Zone      string
	Addresses network.Addresses
	// Versions are the cluster versions that this node supports.
	Versions version.Range
	// JoinAddresses are peer addresses of any nodes. They may include this node,
	// dead and empty nodes, and names that resolve to many addresses.
	JoinAddresses []string
	// ExpectedClusterID, unless zero, is the only cluster to which the node may belong.
	ExpectedClusterID identity.ClusterID
	// DeadNodeTimeout applies while this node leads the controller group.
	DeadNodeTimeout time.Duration

	// MaxReplicaCount is that of placement.NodeStatus.
	MaxReplicaCount int

	// ListDamagedGroups returns the groups whose local replicas await a repair.
	ListDamagedGroups func() []identity.GroupID
	// DescribeRemoteHealth, if set, returns this node's problems with remote storage.
	DescribeRemoteHealth func() controller.RemoteHealth
	// OnView receives each view that the node adopts.
	OnView func(*metadata.View)
	// OnSettings receives the cluster settings of the first view, and each change.
	OnSettings func(metadata.Settings)
	// OnRetired is called once, when the node learns that its NodeID is retired.
	OnRetired func()
	// OnFailure receives an error after which the node must stop, or ErrMustRejoin.
	OnFailure func(error)
}

// Stats holds the gauges and counters of an Agent.
type Stats struct {
	ViewVersion          uint64
	ViewAge              time.Duration // since this process obtained the view; 0 without one
	IsControllerLeader   bool
	HasControllerContact bool
	WatcherCount         int // gauge: nodes that wait for an update from this one
	PresenceCount        int // gauge: nodes in the soft state
	LeaderHintCount      int // gauge: groups in the soft state

	SourceChangeCount     uint64
	ReceivedFullViewCount uint64
}

// Agent connects one node to its cluster.
type Agent struct {
	*membership
	*directory
	*upgrader
	config *Config
	// workQueue runs computations whose cost grows with the cluster.
	workQueue sched.Queue

	guard           *lineage.Guard
	views           *viewExchange
	viewStorage     *viewStorage
	seeds           *seedProber
	survey          *viewSurvey
	enrollment      *enrollment
	joiner          *joiner
	viewWaiters     *viewWaiters
	reconciler      *reconciler
	watcher         *watcher
	watchServer     *watchServer
	reporter        *reporter
	relayBatch      *relayBatch
	leaderFinder    *leaderFinder
	crashCheck      *crashCheck
	viewSync        *sharedCall[*metadata.View]
	statusPoll      *sharedCall[controller.Status]
	allButOneSurvey *sharedCall[bool]
	joinLog         controller.JoinLog

	// controller is not nil exactly while this node is the serving controller leader.
	controller *controller.Controller

	viewPublishedAt time.Time
	stats           Stats
}

// NewAgent returns an Agent that is registered with the transport and the host.
func NewAgent(config Config) *Agent {
	a := &Agent{membership: &membership{loop: config.Loop}, config: &config, workQueue: config.Scheduler.NewQueue("control-plane")}
	soft := newSoftState(identity.NewToken(config.Random), a.handleSoftChange)
	sole := &soleReplicas{membership: a.membership, host: config.Host, soft: soft}
	a.directory = &directory{membership: a.membership, config: a.config, soft: soft, sole: sole}
	a.upgrader = &upgrader{config: a.config, isLive: a.IsLive, syncView: a.SyncView, submit: a.Submit}
	a.guard = newGuard(a)
	a.trustsViewAddresses = a.guard.TrustsViewAddresses
	a.views = newViewExchange(a.membership, a.workQueue, a.advanceView)
	a.viewStorage = &viewStorage{store: config.Store, views: a.views}
	a.seeds = newSeedProber(a)
	a.survey = newViewSurvey(a, 0)
	a.allButOneSurvey = newAllButOneSurvey(a)
	a.enrollment = newEnrollment(a)
	a.joiner = newJoiner(a)
	a.viewWaiters = newViewWaiters(a)
	a.reconciler = newReconciler(a)
	a.watcher = newWatcher(a)
	a.watchServer = newWatchServer(a)
	a.reporter = newReporter(a)
	a.relayBatch = newRelayBatch(config.Loop)
	a.leaderFinder = newLeaderFinder(a.directory, a.watcher.hasContact)
	a.crashCheck = newCrashCheck(config.Loop, config.Transport)
	a.viewSync = newSharedCall(a.config.Loop, 0, a.fetchLatestView)
	a.statusPoll = newSharedCall(a.config.Loop, minStatusInterval, a.collectStatus)
	a.registerControllerMethods()
	a.registerOperatorQueries()
	inspections := &inspector{
		config: a.config, directory: a.directory, workQueue: a.workQueue, listWatchers: a.watchServer.listWatchers, buildObservation: a.reporter.buildObservation,
	}
	controller.PollMethod.Handle(config.Transport, inspections.handlePoll)
	controller.InspectMethod.Handle(config.Transport, inspections.handleInspection)
	releaseMethod.Handle(config.Transport, a.describeRelease)
	fetchViewMethod.Handle(config.Transport, a.handleFetchView)
	config.Transport.SetDirectory(linkObserver{a})
	config.Transport.AddObserver(linkObserver{a})
	config.Host.AddObserver(a.handleGroupChange)
	return a
}

// NewMetadataMachine returns the machine for a replica of the controller group.
func (a *Agent) NewMetadataMachine() statemachine.Machine { return metadata.NewMachine(a.advanceView) }

// Start resumes the stored membership, or starts to join a cluster.
func (a *Agent) Start() { a.enrollment.start() }

// Close ends all activity. Operations that are in progress fail.
func (a *Agent) Close() {
	if a.IsReady() {
		a.reconciler.saveView() // stop cancels a save that is scheduled
	}
	a.stop()
	a.workQueue.Close()
}

// GetStats returns the current gauges and counters.
func (a *Agent) GetStats() Stats {
	stats := a.stats
	if stats.ViewVersion = a.getViewVersion(); stats.ViewVersion != 0 {
		stats.ViewAge = a.now().Sub(a.viewPublishedAt)
	}
	stats.IsControllerLeader, stats.HasControllerContact = a.controller != nil, a.watcher.hasContact()
	stats.ReceivedFullViewCount = a.views.receivedFullViewCount
	stats.WatcherCount = len(a.watchServer.watches)
	stats.PresenceCount, stats.LeaderHintCount = len(a.soft.presences), len(a.soft.leaders)
	return stats
}

// IsSoleReplicaOutdated reports whether this node has the only voter of a group, on a disk that
// is known to precede a later state of the node.
func (a *Agent) IsSoleReplicaOutdated(groupID identity.GroupID) bool {
	return a.sole.isOutdated(groupID)
}

func (a *Agent) handleGroupChange(groupID identity.GroupID) {
	if a.isStopped {
		return
	}
	status, _ := a.config.Host.GetStatus(groupID)
	a.mergeLeaderHint(leaderHint{GroupID: groupID, Leader: status.Leader}, 0)
	a.reporter.markChanged(groupID)
	if groupID == identity.ControllerGroupID {
		a.updateController(status)
	}
}

func (a *Agent) handleSoftChange(change softChange) {
	if a.controller != nil && change.nodeID != 0 {
		a.controller.HandleLivenessChange(change.nodeID)
	}
	a.crashCheck.recordChange()
	a.watchServer.scheduleFlush()
	a.watcher.step.Schedule()
	a.reporter.followControllerLeader()
}

func (a *Agent) retire() {
	if a.isStopped {
		return
	}
	if a.enrollment.isProvisional {
		a.enrollment.discardProvisionalNodeID()
		return
	}
	a.config.Logger.Info("this node was removed from the cluster or replaced", "node_id", a.GetNodeID())
	a.isRetired.Store(true)
	a.soft.version.Add(1) // IsLive depends on isRetired
	a.stop()
	a.config.Host.FreezeReplicas()
	a.enrollment.storeRetirement()
	a.config.Loop.Post(a.config.OnRetired)
}

func (a *Agent) fail(err error) {
	a.stop()
	a.config.OnFailure(err)
}

func (a *Agent) stop() {
	a.isStopped = true
	a.isReady.Store(false)
	a.updateController(replica.Status{})
	for _, timer := range a.timers {
		timer.Stop()
	}
}

func shuffleList[T any](random *rand.Rand, list []T) {
	random.Shuffle(len(list), func(i, j int) { list[i], list[j] = list[j], list[i] })
}
