package catchup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/data/pacing"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/statemachine"
	"github.com/churnlog/churnlog/internal/core/storage/vfs"
)

const (
	minRetryDelay = 5 * time.Millisecond
	maxRetryDelay = time.Second
	// A transfer leaves a source that is silent for its response timeout. The timeout
	// doubles each time, so the transfer also finishes when all sources are slow.
	minResponseTimeout = 2 * time.Second
	maxResponseTimeout = 30 * time.Second
	// maxShortRoundTime is the longest round, of a small gap, whose checkpoint is fresh.
	maxShortRoundTime = time.Second
	// maxStagnantRounds is the number of rounds that fail to get shorter after which
	// a transfer ends anyway. If its checkpoint is then behind the leader's log, the
	// leader throttles the producers, which no further round could achieve.
	maxStagnantRounds = 2
	// minWarningFailureCount is the number of consecutive failures that causes a warning.
	minWarningFailureCount = 8
)

// Request describes a replica that has to catch up.
type Request struct {
	GroupID    identity.GroupID
	Generation raft.Generation
	// Directory holds the files of Machine. It need not exist, but its parent must be durable.
	Directory string
	// Machine is the replica's open machine. The transfer only takes snapshots of it.
	Machine statemachine.Machine
	Target  raft.CatchUp
	// Done receives a checkpoint at or above the latest Target.MinIndex. All files
	// that machineState refers to are durable, and nothing writes to Directory any more.
	Done func(checkpoint raft.Checkpoint, machineState []byte)
	// OnStagnation, if set, is called repeatedly while retention ends every round and the
	// gap does not shrink. Only slower producers can then let the transfer finish.
	OnStagnation func()
	// OnRate, if set, is called every few seconds while chunks arrive. It receives the rate of all
	// transfers of the node, because each gets that in its turn, and Config.MaxBytesPerSecond.
	OnRate func(bytesPerSecond, maxBytesPerSecond int64)
}

// Transfer is the catch-up of one replica. It retries until Done or Cancel.
type Transfer struct {
	service     *Service
	request     Request
	destination *destination // used only by the tasks of disk
	disk        diskSequence
	sources     sourceChooser
	progress    progressMeter
	nodeRate    pacing.RateSampler
	policy      pacing.Policy // zero until isStarted
	rank        rank

	round *round // nil between a failure and the retry
	// hasLargeGap keeps its value until the next round knows its gap, so a transfer
	// stays admitted between rounds.
	hasLargeGap        bool
	largestGapBytes    int64
	shortestRoundTime  time.Duration
	stagnantRoundCount int
	missingFileName    string // the last one that a source did not have
	// expiredGapBytes is the gap of the last round that retention ended, and
	// stagnantExpiryCount the number of such rounds in a row whose gap did not shrink.
	expiredGapBytes     int64
	stagnantExpiryCount int

	retry           *sched.Trigger
	retryDelay      time.Duration
	failureCount    uint // since the last written chunk
	responseTimeout time.Duration

	isStarted      bool // it is in Service.transfers
	needsStartSlot bool
	hasStartSlot   bool
	isPrepared     bool
	isStopped      bool     // no round runs or will start
	isReleased     bool     // and no disk task either
	onReleased     []func() // the callbacks of Cancel
}

// Start begins a transfer. At most one may use a directory at a time.
func (s *Service) Start(request Request) *Transfer {
	t := &Transfer{
		service:           s,
		request:           request,
		destination:       newDestination(&s.config, request.Directory, request.Generation),
		disk:              diskSequence{pool: s.writers},
		sources:           sourceChooser{failureCounts: map[identity.ReplicaID]int{}},
		shortestRoundTime: math.MaxInt64,
		responseTimeout:   minResponseTimeout,
	}
	t.Update(request.Target)
	t.retry = sched.NewTrigger(s.config.Loop, t.requestStartSlot)
	s.admission.unstartedCount++
	t.requestStartSlot()
	return t
}

// Update replaces the target. A running round keeps its sources.
func (t *Transfer) Update(target raft.CatchUp) {
	target.Sources = slices.Clone(target.Sources)
	t.request.Target = target
	t.updateRank()
	t.service.admission.trigger.Schedule()
}

// Cancel ends the transfer, so that Request.Done is not called any more. It calls
// done, in a later task, once nothing writes to the directory.
//
// It removes the cursor and keeps the copied files. Each is a prefix of a file that
// the machine writes when it reaches that index, so the machine may own it already.
func (t *Transfer) Cancel(done func()) {
	if t.isReleased {
		t.service.config.Loop.Post(done)
		return
	}
	t.onReleased = append(t.onReleased, done)
	if t.isStopped {
		return
	}
	t.stop()
	t.markStarted() // so that Service.Close releases it
	t.disk.submit(&diskTask{run: t.destination.cleanUp, done: func(err error) {
		if err != nil {
			t.service.config.Logger.Warn("failed to remove a catch-up cursor", "group_id", t.request.GroupID, "error", err)
		}
		t.release()
	}})
}

func (t *Transfer) getTime() time.Time { return t.service.config.Loop.Now() }

func (t *Transfer) getRemainingBytes() int64 {
	if t.round == nil {
		return 0
	}
	return t.round.remainingBytes
}

// startRound ends the current round, if there is one, and starts the next.
func (t *Transfer) startRound() {
	t.endRound()
	if !t.isPrepared {
		t.prepareDestination()
		return
	}
	member := t.sources.chooseSource(t.service, t.request.Target.Sources)
	first, err := openSource(t, member)
	if err != nil {
		t.handleSourceFailure(member, err)
		return
	}
	t.service.stats.RoundCount++
	t.round = startRound(t, first)
	t.updateRank()
	t.service.admission.trigger.Schedule()
}

func (t *Transfer) prepareDestination() {
	local := t.request.Machine.TakeSnapshot()
	t.runOnDisk(func() error {
		// Without space, each round repeats it after discarding files.
		if err := t.destination.prepare(local, local.Files()); !vfs.IsNoSpace(err) {
			return err
		}
		return nil
	}, func() {
		t.isPrepared = true
		t.startRound()
	})
}

func (t *Transfer) endRound() {
	if t.round != nil {
		t.round.abandon()
		t.round = nil
	}
	t.updateRank()
}

// runOnDisk runs work after the transfer's earlier disk tasks. If it succeeds and
// the current round has not ended by then, next follows on the loop.
func (t *Transfer) runOnDisk(work func() error, next func()) {
	current := t.round
	t.disk.submit(&diskTask{run: work, done: func(err error) {
		if t.checkDiskResult(current, err) {
			next()
		}
	}})
}

// checkDiskResult handles the error of a disk task that r submitted, and reports
// whether r continues.
func (t *Transfer) checkDiskResult(r *round, err error) bool {
	switch {
	case errors.Is(err, errSyncFailed):
		t.endRound()
		t.service.config.OnFailure(fmt.Errorf("catch up group %d: %w", t.request.GroupID, err))
	case t.isStopped || t.round != r:
	case err != nil:
		if vfs.IsNoSpace(err) {
			t.service.config.Volume.ReportNoSpace()
		}
		t.scheduleRetry(err)
	default:
		return true
	}
	return false
}

// handleRoundCompletion follows a round whose files are all durable.
func (t *Transfer) handleRoundCompletion(result manifest, roundTime time.Duration) {
	if roundTime > t.shortestRoundTime/4*3 {
		t.stagnantRoundCount++
	}
	t.shortestRoundTime = min(t.shortestRoundTime, roundTime)
	isShort := !t.hasLargeGap && roundTime <= maxShortRoundTime
	if !t.reachesTarget(result) || (!isShort && t.stagnantRoundCount < maxStagnantRounds) {
		t.startRound()
		return
	}
	preparer, canPrepare := t.request.Machine.(statemachine.RestorePreparer)
	t.runOnDisk(func() error {
		if canPrepare {
			preparer.PrepareRestore(result.MachineState)
		}
		return t.destination.cleanUp()
	}, func() {
		if !t.reachesTarget(result) { // because of an Update in the meantime
			t.startRound()
			return
		}
		t.stop()
		t.release()
		t.service.stats.CompletedTransferCount++
		t.request.Done(result.Checkpoint, result.MachineState)
	})
}

func (t *Transfer) reachesTarget(candidate manifest) bool {
	return candidate.Checkpoint.Position.Index >= t.request.Target.MinIndex
}

// handleReadFailure tells retention from damage: after retention, the next manifest
// does not list the file, so only a damaged source reports it missing twice.
func (t *Transfer) handleReadFailure(member identity.Member, name string, err error) {
	if errors.Is(err, errMissingFile) && name != t.missingFileName {
		t.missingFileName = name
		t.recordExpiredRound(t.round.gapBytes)
		t.startRound()
		return
	}
	t.handleSourceFailure(member, err)
}

func (t *Transfer) recordExpiredRound(gapBytes int64) {
	t.stagnantExpiryCount++
	if t.expiredGapBytes == 0 || gapBytes <= t.expiredGapBytes/4*3 {
		t.stagnantExpiryCount = 0
	}
	t.expiredGapBytes = gapBytes
	if t.stagnantExpiryCount == maxStagnantRounds && t.request.OnStagnation != nil {
		t.expiredGapBytes = 0 // the next gap still results from the present rate
		t.request.OnStagnation()
	}
}

// sampleRate follows the arrival of a chunk.
func (t *Transfer) sampleRate() {
	s := t.service
	if rate := t.nodeRate.RecordArrival(int64(s.stats.ReceivedBytes), t.getTime()); rate > 0 && t.request.OnRate != nil {
		t.request.OnRate(rate, s.config.MaxBytesPerSecond)
	}
}

func (t *Transfer) handleSourceFailure(member identity.Member, err error) {
	t.sources.recordFailure(member)
	t.scheduleRetry(fmt.Errorf("copy from replica %d on node %d: %w", member.ReplicaID, member.NodeID, err))
}

// scheduleRetry ends the round, and with it the transfer's admission.
func (t *Transfer) scheduleRetry(err error) {
	s := t.service
	t.endRound()
	t.hasLargeGap = false
	t.releaseStartSlot()
	s.admission.trigger.Schedule()
	t.retryDelay = min(max(2*t.retryDelay, minRetryDelay), maxRetryDelay)
	t.retry.ScheduleAfter(t.retryDelay)

	s.stats.FailedRoundCount++
	t.failureCount++
	t.progress.lastErr = err
	level := slog.LevelDebug
	if t.failureCount >= minWarningFailureCount && bits.OnesCount(t.failureCount) == 1 {
		level = slog.LevelWarn // at powers of two only, which limits the rate
	}
	s.config.Logger.Log(context.Background(), level, "catch-up round failed",
		"group_id", t.request.GroupID, "failure_count", t.failureCount, "error", err)
}

func (t *Transfer) stop() {
	t.isStopped = true
	t.releaseStartSlot()
	t.retry.Stop()
	t.endRound()
}

func (t *Transfer) release() {
	s := t.service
	t.isReleased = true
	s.transfers = deleteElement(s.transfers, t)
	s.admission.trigger.Schedule()
	for _, done := range t.onReleased {
		s.config.Loop.Post(done)
	}
}
