// Package replica runs all Raft groups of one node on its event loop.
//
// Inputs (messages, proposals, completed writes, timers) only change memory and
// mark a replica as ready. One iteration then takes the output of every ready
// replica, and ends with one WAL commit and one frame per peer. Package admission
// decides which iterations append proposals. A replica that is idle is never
// visited, except by a periodic maintenance pass.
//
// Unless a method says otherwise it must be called on the event loop, where all
// callbacks run too.
package replica

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/gammazero/deque"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/data/admission"
	"github.com/churnlog/churnlog/internal/core/data/catchup"
	"github.com/churnlog/churnlog/internal/core/data/leadertask"
	"github.com/churnlog/churnlog/internal/core/data/pacing"
	"github.com/churnlog/churnlog/internal/core/data/stall"
	"github.com/churnlog/churnlog/internal/core/data/throttle"
	"github.com/churnlog/churnlog/internal/core/peer/health"
	"github.com/churnlog/churnlog/internal/core/peer/transport"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/statemachine"
	"github.com/churnlog/churnlog/internal/core/storage"
)

const (
	// maxDiskBacklogBytes bounds the bytes that wait for the disk. Above it leaders
	// hold proposals, and followers drop entries, which their leaders send again.
	maxDiskBacklogBytes = 128 << 20
	// Above maxDiskLagBytes, leaders hold only the proposals that need shared tokens.
	maxDiskLagBytes = maxDiskBacklogBytes / 4
)

// Config holds the dependencies of a Host.
type Config struct {
	BootID    identity.BootID
	Loop      sched.Queue
	Random    *rand.Rand
	Logger    *slog.Logger
	Store     *storage.Store
	Transport *transport.Transport
	// Health receives the measurements of links and of the disk, and ranks the nodes as leaders.
	Health *health.Monitor
	// IsInMaintenance reports whether a node is about to stop, so that others should lead.
	IsInMaintenance func(identity.NodeID) bool
	// GetStallPolicy and GetBusyTime are those of stall.Config.
	GetStallPolicy func() stall.Policy
	GetBusyTime    func() time.Duration
	// IsNodeDown is that of raft.Config.
	IsNodeDown func(identity.NodeID) bool
	// IsAppendSuspended reports whether a group refuses all proposals without IgnoresDiskLimit.
	IsAppendSuspended func(identity.GroupID) bool
	// CheckCommand returns the error with which a leader refuses to propose command to machine.
	CheckCommand func(machine statemachine.Machine, command []byte) error
	// NewMachine returns an empty state machine whose files belong in directory.
	NewMachine func(assignment Assignment, directory string) statemachine.Machine
	// NewTasks, if set, returns what the leader of a group does besides the commands that machine plans.
	NewTasks func(assignment Assignment, machine statemachine.Machine) []leadertask.Task
	// GetAgreedTime returns the argument of Machine.PlanCommand.
	GetAgreedTime func() time.Time
	// SyncMetadata calls done once the node's metadata is as new as the controller's was at the call.
	SyncMetadata func(done func(error))
	// GetUnwrittenBytes returns the bytes that machines have applied but not written.
	GetUnwrittenBytes func() int64
	// GetWriteBacklogBytes returns the part of those that is not held back on purpose.
	GetWriteBacklogBytes func() int64
	// IsDiskFaulty reports whether damaged files cannot be overwritten.
	IsDiskFaulty func() bool
	// StartTransfer starts a catch-up.
	StartTransfer func(catchup.Request) *catchup.Transfer
	// ConfirmConfiguration calls done with true if the group had not left configuration
	// at the time of the call. It must not rely on the disks of that configuration.
	ConfirmConfiguration func(groupID identity.GroupID, configuration raft.Configuration, done func(isCurrent bool))
	// IsSoleReplicaOutdated reports whether other nodes know that the only voter of a group has an old disk.
	IsSoleReplicaOutdated func(identity.GroupID) bool
	// GetKnownLeaderTerm returns the highest term in which any node knows a group to have had a leader.
	GetKnownLeaderTerm func(identity.GroupID) raft.Term
	// BufferScale multiplies the limits on queued and retained bytes. The default is 1.
	BufferScale int
	// OnFailure receives an error after which the node must stop.
	OnFailure func(error)

	Instrumentation
}

// Host owns the replicas of one node.
type Host struct {
	config     Config
	taskConfig leadertask.Config
	limits     *raft.Limits
	nodeID     identity.NodeID

	// Invariant: replicaList holds the values of replicas.
	replicas map[identity.GroupID]*replica
	replicaList
	spareList replicaList
	totals    totals
	// advancingGroupIDs includes the groups of ListAdvancingTargets.
	advancingGroupIDs map[identity.GroupID]bool
	// distanceEpoch counts the times that a peer has become distant or near.
	distanceEpoch uint64
	// Invariant: peers has exactly the nodes that some replica lists in its peerIDs.
	peers              map[identity.NodeID]*peer
	disks              diskLevels
	announcedDiskLevel storage.DiskLevel
	isRetired          func(identity.ReplicaID) bool
	observers          []func(identity.GroupID)

	iteration *sched.Trigger
	// wakeUp starts an iteration at the deadline of timers, reconciliation, admission or prober.
	wakeUp               *sched.Alarm
	reconciliation       *reconciliation // or nil
	nextReconciliationAt time.Time
	earlyPreVotes        earlyPreVotes
	readyReplicas        []*replica
	replayQueue          deque.Deque[*replica]
	completions          completions

	timers       timerHeap
	prober       *readProber
	sharedProber sharedProber
	readTable    readTable
	tail         tail
	admission    admission.Queue
	maintenance  maintenancePasses
	stalls       *stall.Balancer

	spaceReservation spaceReservation

	isStopping bool
	isFrozen   bool
	latency    pacing.Meter
	stats      Stats

	// Scratch space that is reused for every replica and message.
	output  raft.Output
	applied appliedEffects

	inbox  inbox
	lanes  laneSet
	forker sched.Forker // or nil
	// canFork is the last result of forker.CanFork.
	canFork bool
}

// NewHost returns a Host without replicas and registers it with the transport.
func NewHost(config Config) *Host {
	config.BufferScale = max(config.BufferScale, 1)
	scale, defaultLimits := int64(config.BufferScale), raft.DefaultLimits()
	defaultLimits.MaxInflightBytes *= scale
	host := &Host{
		config:            config,
		limits:            cmp.Or(config.RaftLimits, defaultLimits),
		replicas:          make(map[identity.GroupID]*replica),
		peers:             make(map[identity.NodeID]*peer),
		advancingGroupIDs: map[identity.GroupID]bool{},
		isRetired:         func(identity.ReplicaID) bool { return false },
		tail:              newTail(cmp.Or(config.MaxTailAge, defaultMaxTailAge), cmp.Or(config.MaxTailBytes, defaultMaxTailBytes), scale),
	}
	host.taskConfig = leadertask.Config{Clock: config.Loop, GetAgreedTime: config.GetAgreedTime, SyncMetadata: config.SyncMetadata}
	if host.forker = config.Forker; host.forker == nil {
		host.forker, _ = config.Loop.(sched.Forker)
	}
	host.completions = completions{admission: &host.admission, latency: &host.latency, stats: &host.stats}
	host.disks = diskLevels{store: config.Store, peers: host.peers}
	host.admission.SetBufferScale(config.BufferScale)
	host.iteration = sched.NewTrigger(config.Loop, host.runIteration)
	host.wakeUp = sched.NewAlarm(config.Loop, host.iteration.Schedule)
	host.prober = &readProber{host: host}
	host.sharedProber.prober, host.sharedProber.quorums = host.prober, map[uint64]*sharedQuorum{}
	host.stalls = newStallBalancer(host)
	host.maintenance.timer = sched.RepeatAligned(config.Loop, maintenanceInterval, host.runMaintenance)
	config.Transport.SetReceiver(host)
	config.Transport.HandleEarlyHeartbeats(host.handleEarlyHeartbeat)
	config.Transport.AddObserver(host)
	throttle.Method.Handle(config.Transport, host.handleThrottleRequest)
	return host
}

// Close fails the pending requests and closes the machines. Stored state remains.
func (h *Host) Close() {
	h.iteration.Stop()
	h.maintenance.timer.Stop()
	h.stalls.Close()
	h.wakeUp.Set(time.Time{})
	h.prober.close()
	h.sharedProber.close(h.completions.deferCallback)
	for _, r := range h.sortedReplicas {
		r.close()
	}
	h.replicaList, h.inbox = replicaList{}, inbox{}
	h.completions.runCallbacks()
}

func (h *Host) runIteration() {
	now := h.config.Loop.Now()
	reconciliationDeadline := h.advanceReconciliation(now)
	h.sharedProber.takeRequests()
	h.canFork = h.forker != nil && h.forker.CanFork()
	h.timers.expireTimers(now)
	h.resumeReplays(now)
	h.processInputs(now) // first, because their commits can finish a batch
	hasStartedBatch := h.admission.Admit(now, h.getDiskPressure())
	h.processInputs(now)
	probeDeadline := h.prober.advance(now, hasStartedBatch) // a probe follows the entries in their frame
	h.processReadyReplicas(now)                             // those whose reads need a round of their own
	probeDeadline = sched.GetEarlier(probeDeadline, h.sharedProber.advance(now, hasStartedBatch, h.completions.deferCallback))
	h.wakeUp.Set(sched.GetEarlier(sched.GetEarlier(h.timers.getDeadline(), reconciliationDeadline), sched.GetEarlier(probeDeadline, h.admission.GetDeadline(now))))
	h.announceDiskLevel()
	h.config.Store.Flush() // first, so that the disk works during the writes to the sockets
	h.config.Transport.Flush()
	h.completions.runCallbacks()
	h.tail.evictEntries(now, h.canFork)
}

// processInputs empties the inbox and the list of ready replicas.
func (h *Host) processInputs(now time.Time) {
	if h.canFork && len(h.inbox.messages)+len(h.readyReplicas) >= cmp.Or(h.config.MinForkInputCount, defaultMinForkInputCount) {
		h.lanes.run(h, now)
	}
	h.deliverMessages(now)
	h.processReadyReplicas(now)
}

func (h *Host) processReadyReplicas(now time.Time) {
	// Processing a replica can make it ready again, which extends the list.
	for index := 0; index < len(h.readyReplicas); index++ {
		if index%maxPrefetchedReplicaCount == 0 {
			prefetchReadyReplicas(h.readyReplicas[index:min(index+maxPrefetchedReplicaCount, len(h.readyReplicas))])
		}
		r := h.readyReplicas[index]
		h.readyReplicas[index], r.isReady = nil, false
		if !r.isClosed {
			r.process(now)
		}
	}
	h.readyReplicas = h.readyReplicas[:0]
}

// ObserveTransfer is pacing.Meter.ObserveTransfer.
func (h *Host) ObserveTransfer(exceedsReservation bool) (delaysAppends bool) {
	return h.latency.ObserveTransfer(exceedsReservation, h.config.Loop.Now())
}

func (h *Host) getDiskPressure() admission.Pressure {
	store := h.config.Store
	switch backlogBytes := (store.GetQueuedBytes() + h.config.GetWriteBacklogBytes()) / int64(h.config.BufferScale); {
	case backlogBytes > maxDiskBacklogBytes || store.IsOverBudget():
		return admission.PressureCritical
	case backlogBytes > maxDiskLagBytes || store.IsNearBudget():
		return admission.PressureHigh
	default:
		return admission.PressureNone
	}
}
