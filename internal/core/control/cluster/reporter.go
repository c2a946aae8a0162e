package cluster

import (
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/load"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/peer/health"
)

const (
	minReportRetryDelay = 5 * time.Millisecond
	maxReportRetryDelay = time.Second
	observationInterval = time.Second
)

// reporter tells the controller leader about the disk, the links and the groups that this node
// leads. A leader keeps a report until the metadata reflects it, so each change is
// sent once, and everything again after a failure or to a new leader.
type reporter struct {
	agent      *Agent
	send       *sched.Trigger
	isSending  bool
	retryDelay time.Duration
	// isRenewalDue requests a report even without changes, which renews the node's lease.
	isRenewalDue bool
	earlyRenewal *sched.Trigger

	recipient        replica.Leader
	sentObservation  health.Observation
	sentDisk         controller.DiskUsage
	isDiskOutdated   bool // as of the last reviewObservation
	lacksRemoteStore bool // as of the last sampleLoad
	groups           *groupReports

	// counters is the end of sample, which is nil before the second sampleLoad.
	counters    load.Counters
	sample      *load.Sample
	isSampleDue bool
	strain      load.Strain
}

func newReporter(a *Agent) *reporter {
	r := &reporter{agent: a, groups: newGroupReports(a.config.Host, a.GetView)}
	r.send, r.earlyRenewal = a.newTrigger(r.sendReport), a.newTrigger(r.requestRenewal)
	a.addTimer(sched.RepeatAligned(a.config.Loop, observationInterval, r.reviewObservation))
	return r
}

func (r *reporter) buildObservation() health.Observation {
	a := r.agent
	return a.config.Health.BuildObservation(a.GetNodeID(), a.reconciler.peerIDs, a.now())
}

// reviewObservation reports a change of the links or the disk before the next renewal is due.
func (r *reporter) reviewObservation() {
	wasDiskOutdated := r.isDiskOutdated
	r.isDiskOutdated = r.agent.GetView() != nil && r.agent.sole.hasOutdatedReplica()
	if observation := r.buildObservation(); observation.DiffersFrom(&r.sentObservation) || r.isDiskOutdated != wasDiskOutdated ||
		r.agent.GetDiskUsage().DiffersFrom(r.sentDisk) {
		r.isRenewalDue = true
		r.send.ScheduleAfter(r.retryDelay)
	}
}

func (r *reporter) markChanged(groupID identity.GroupID) {
	if r.groups.markChanged(groupID) {
		r.send.ScheduleAfter(r.retryDelay)
	}
}

func (r *reporter) followControllerLeader() {
	if leader := r.agent.GetLeader(identity.ControllerGroupID); leader != r.recipient {
		r.recipient, r.isSending, r.retryDelay = leader, false, 0
		r.groups.forgetSent()
		r.send.Schedule()
	}
}

func (r *reporter) sampleLoad() {
	a := r.agent
	r.groups.sampleRates(a.now(), r.requestRenewal)
	counters := r.readCounters()
	if !r.counters.Time.IsZero() {
		r.sample, r.isSampleDue = new(load.NewSample(r.counters, counters)), true
	}
	if r.counters = counters; a.config.DescribeRemoteHealth != nil {
		r.lacksRemoteStore = a.config.DescribeRemoteHealth().LacksStore
	}
	r.requestRenewal()
}

func (r *reporter) readCounters() load.Counters {
	config := r.agent.config
	host, wal := config.Host.GetStats(), config.Store.GetStats().WAL
	counters := load.Counters{
		Time:    r.agent.now(),
		Appends: load.Total{Duration: host.AppendServiceTime, Count: host.AppendCount},
		Syncs:   load.Total{Duration: wal.SyncDuration, Count: uint64(wal.SyncCount)},
	}
	if config.ReadMachineCounters != nil {
		counters.MachineCounters = config.ReadMachineCounters()
	}
	return counters
}

func (r *reporter) checkClock() {
	if r.agent.config.Clock.Check() {
		r.requestRenewal()
	}
}

func (r *reporter) requestRenewal() {
	r.isRenewalDue = true
	r.send.ScheduleAfter(r.retryDelay)
}

func (r *reporter) sendReport() {
	a, recipient := r.agent, r.recipient
	if r.isSending || recipient.NodeID == 0 {
		return
	}
	if !a.IsLive(recipient.NodeID) || !a.HasFinalNodeID() { // the controller takes a report as proof of that ID
		r.finishReport(errNoControllerLeader)
		return
	}
	report := controller.Report{
		MaxReplicaCount: a.config.MaxReplicaCount,
		Disk:            a.GetDiskUsage(),
	}
	report.Disk.IsOutdated, report.LacksRemoteStore = r.isDiskOutdated, r.lacksRemoteStore
	report.Groups, report.IsComplete = r.groups.takeReports(a.reconciler.assignments)
	if !report.IsComplete && len(report.Groups) == 0 && !r.isRenewalDue {
		if r.groups.hasQueuedGroups() {
			r.send.Schedule()
		}
		return
	}
	r.isSending, r.isRenewalDue, r.sentObservation = true, false, r.buildObservation()
	report.Observation, report.Transfers = r.sentObservation, a.config.ListTransfers()
	if r.sentDisk, report.Strain = report.Disk, r.strain; r.isSampleDue || report.IsComplete {
		report.Load, r.isSampleDue = r.sample, false
	}
	report.AdvancingTargets = a.config.Host.ListAdvancingTargets()
	exchange := a.config.Clock.StartExchange()
	report.WallUnixMillis, report.WallJumpCount = exchange.WallUnixMillis, exchange.WallJumpCount
	callLeader(a, reportMethod, recipient.NodeID, report, func(response controller.ReportResponse, err error) {
		if err == nil {
			r.strain = response.Strain
			if delay := a.config.Clock.FinishExchange(exchange, response.Time); delay > 0 {
				r.earlyRenewal.ScheduleAfter(delay)
			}
		}
		if r.recipient == recipient {
			r.finishReport(err)
		}
	})
}

// GetDiskUsage returns a recent usage of the node's data volume.
func (a *Agent) GetDiskUsage() controller.DiskUsage {
	usage := a.config.Store.GetUsage()
	return controller.DiskUsage{UsedBytes: usage.TotalBytes - usage.AvailableBytes, TotalBytes: usage.TotalBytes, IsExhausted: a.config.Store.IsExhausted()}
}

func (r *reporter) finishReport(err error) {
	r.isSending = false
	if err != nil {
		r.groups.forgetSent()
		r.retryDelay = min(max(2*r.retryDelay, minReportRetryDelay), maxReportRetryDelay)
	} else {
		r.retryDelay = 0
	}
	r.send.ScheduleAfter(r.retryDelay)
}
