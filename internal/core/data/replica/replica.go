package replica

import (
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/data/retention"
	"github.com/churnlog/churnlog/internal/core/data/stall"
	"github.com/churnlog/churnlog/internal/core/data/throttle"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/statemachine"
	"github.com/churnlog/churnlog/internal/core/storage"
)

// replica connects one raft.Group to its storage, its machine and its callers. Its fields are ordered by how
// often they are used, because a visit loads only a prefix of them.
type replica struct {
	// An input that only marks the replica uses no cache line beyond these fields.
	host    *Host
	isReady bool // listed in host.readyReplicas or host.replayQueue
	// isSteady means that mayUseLane held at the last process, and that all inputs since were routine.
	isSteady bool
	// awaitsFollowers is raft.AwaitsFollowers as of the last output of a steady replica.
	awaitsFollowers bool
	isClosed        bool
	// idlePassCount counts the maintenance passes since the last process, up to minIdlePassCount.
	idlePassCount uint8
	groupID       identity.GroupID
	// durableSequence is that of a HandleDurable at durableAt which group has yet to learn, or 0.
	durableSequence uint64
	durableAt       time.Time
	group           *raft.Group

	// The admission of a proposal to a steady replica also uses these fields.
	machine   statemachine.Machine
	proposals proposalQueue
	space     spaceRules
	peerIDs   []identity.NodeID
	// requestDeadline is at or before the deadline of every proposal and read.
	requestDeadline time.Time
	timer           timer
	// observed is the state of group after its last output. Digests, links and
	// requests follow it, so they agree with the messages that were sent.
	observed observation

	// A lane also uses these fields.
	storage          *storage.Replica
	totals           totals
	log              logUsage
	appliedIndex     raft.Index
	applySequence    uint64
	appliedBytes     int64
	sizeBytes        int64 // of machine, after the last command
	isSealed         bool  // likewise
	hasObsoleteFiles bool  // a checkpoint would free disk space
	retention        retention.Observer
	watches          listenerList
	published        readState

	// A lane uses these fields of a leader.
	leadership leadershipTimes
	assignment Assignment

	// holdDeadline is when requests stop waiting for the group to have a serving
	// leader. It is zero while this replica serves or knows who does.
	holdDeadline time.Time
	reads        readQueue
	changeBudget stall.ChangeBudget
	catchUp      catchUpState
	throttle     throttle.Limiter
	// unlinkDeadline is set while files wait for a checkpoint; see maxUnlinkDelay.
	unlinkDeadline     time.Time
	tasks              leaderTasks
	targetProgress     throttle.Progress
	configurationCheck configurationCheck
}

// markReady makes the next iteration process the replica.
func (r *replica) markReady() {
	r.isSteady = false
	r.markRoutineInput()
}

// markRoutineInput is markReady for an input that a lane may process.
func (r *replica) markRoutineInput() {
	if !r.isReady {
		r.addToReadyList()
		r.host.iteration.Schedule()
	}
}

// addToReadyList is markRoutineInput for an iteration that has yet to process its replicas.
func (r *replica) addToReadyList() {
	if !r.isReady {
		r.isReady = true
		r.host.readyReplicas = append(r.host.readyReplicas, r)
	}
}

// process runs on the loop. A step that routine inputs can need belongs in lane.processReplica too, or in mayUseLane.
func (r *replica) process(now time.Time) {
	r.isSteady = false
	r.takeInputs(now)
	r.transferMisplacedLeadership(now)
	if r.reads.startRound(r.group, now) {
		r.host.stats.ReadRoundCount++
	}
	r.handleOutput(now, nil)
	if r.isFollowingLeader() && r.catchUp.transfer == nil && !r.catchUp.isStopping {
		r.retention.ObserveFollower(r.group, r.appliedIndex, now)
	}
	r.refuseUnservableRequests(now)
	r.updateMoveTarget(now)
	r.enqueueHeldProposals()
	r.host.tail.logBytes += r.compactLog()
	r.updateTotals()
	r.idlePassCount = 0
	r.host.timers.schedule(r, r.getDeadline())
	r.isSteady = r.host.canFork && !r.isReady && r.mayUseLane()
	r.awaitsFollowers = r.isSteady && raft.AwaitsFollowers(r.group)
}

// takeInputs gives the group the inputs that have only marked the replica.
func (r *replica) takeInputs(now time.Time) {
	r.timer.reset()
	r.proposals.logAdmitted(r.group)
	if r.durableSequence != 0 {
		r.group.AcknowledgeWrite(r.durableSequence, now)
		r.proposals.recordDurability(r.group.GetDurableIndex(), r.durableAt)
		r.durableSequence = 0
	}
}

// handleOutput carries out everything that the group asks for. machineState
// belongs to the checkpoint that was just installed, if any.
func (r *replica) handleOutput(now time.Time, machineState []byte) {
	host, output := r.host, &r.host.output
	r.group.TakeOutput(now, output)
	r.traceOutput(output)
	if output.Write.Sequence != 0 {
		r.storage.Append(&output.Write, machineState)
		host.tail.addEntries(r, output.Write.Entries, now)
	}
	for index := range output.Messages {
		r.sendMessage(&output.Messages[index])
	}
	if len(output.Committed) > 0 {
		r.applyEntries(output.Committed, &host.applied, now)
		host.applied.finish(&host.completions, now)
	}
	r.observeGroup(now)
	r.reads.finishConfirmed(r.getResponder(), output.ConfirmedReadRound, Read{Machine: r.machine, AppliedIndex: r.appliedIndex})
	r.updateCatchUp(output.CatchUp)
}

// getDeadline returns when the replica needs processing without any input, or zero.
func (r *replica) getDeadline() time.Time {
	deadline := r.group.GetDeadline()
	if !r.hasRequests() {
		r.requestDeadline = time.Time{}
		return deadline
	}
	return sched.GetEarlier(deadline, sched.GetEarlier(r.requestDeadline, r.holdDeadline))
}

// HandleDurable implements storage.Owner.
func (r *replica) HandleDurable(sequence uint64) {
	r.durableSequence, r.durableAt = sequence, r.host.config.Loop.Now()
	if !r.isSteady || !r.awaitsFollowers { // otherwise the next response or retry takes the input
		r.markRoutineInput()
	}
}

// CaptureCheckpoint implements storage.Owner.
func (r *replica) CaptureCheckpoint() (raft.State, statemachine.Snapshot) {
	if r.isReady && !r.isClosed {
		// The WAL must have every write that the captured state reflects.
		r.handleOutput(r.host.config.Loop.Now(), nil)
	}
	r.unlinkDeadline = time.Time{}
	return r.group.CaptureState(), r.machine.TakeSnapshot()
}
