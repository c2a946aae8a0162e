package replica

import (
	"time"

	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/data/stall"
	"github.com/churnlog/churnlog/internal/core/peer/health"
	"github.com/churnlog/churnlog/internal/core/storage"
)

const (
	maintenanceInterval = time.Second
	// A replica is idle once minIdlePassCount passes have found it unprocessed. A pass visits about
	// maxIdleVisitCount idle replicas, but each of them at least once in maxIdleStride passes.
	minIdlePassCount  = 2
	maxIdleVisitCount = 4096
	maxIdleStride     = 16
	// From minBusyEntryCount applied entries per pass, the next append of a partition announces its commit index.
	minBusyEntryCount = 1000
	// busyPassTime is how long a pass over thousands of replicas lasts on such a node.
	busyPassTime = maintenanceInterval * 3 / 5
)

// maintenancePasses is the state of the periodic visits of all replicas.
type maintenancePasses struct {
	timer     sched.Timer
	count     uint64
	isRunning bool
	// hasDeletedDamagedWAL ends the search for recovering replicas.
	hasDeletedDamagedWAL bool
	// appliedEntryCount is the node's total at the last pass, and recentEntryCount the part since the one before.
	appliedEntryCount, recentEntryCount uint64
}

func (p *maintenancePasses) isBusy() bool { return p.recentEntryCount >= minBusyEntryCount }

func (h *Host) runMaintenance() {
	h.sampleDisk(h.config.Loop.Now())
	h.admission.RefillPool()
	if h.inbox.shrink(); !h.canFork {
		h.lanes = laneSet{}
	}
	h.spaceReservation = spaceReservation{} // a measurement can repeat the last one
	h.maintenance.recentEntryCount, h.maintenance.appliedEntryCount = h.stats.AppliedEntryCount-h.maintenance.appliedEntryCount, h.stats.AppliedEntryCount
	if h.maintenance.isRunning {
		return
	}
	h.maintenance.count, h.maintenance.isRunning = h.maintenance.count+1, true
	stride := uint64(min(1+len(h.sortedReplicas)/maxIdleVisitCount, maxIdleStride))
	var spreadTime time.Duration
	if h.declinesLeadership() || h.config.Store.GetDiskLevel() != storage.DiskNormal || h.config.Health.GetLocalState() != health.Healthy {
		stride = 1 // idle leaders must yield too
	} else if h.maintenance.isBusy() {
		spreadTime = busyPassTime
	}
	now, agreedTime := h.config.Loop.Now(), h.config.GetAgreedTime()
	var busyPartitions []stall.Partition
	h.scanReplicas(spreadTime, func(r *replica) {
		if r.idlePassCount >= minIdlePassCount && (uint64(r.assignment.GroupID)+h.maintenance.count)%stride != 0 {
			return
		}
		if r.runMaintenance(agreedTime, now); r.observed.isServing && r.throttle.GetAppliedRate() > 0 {
			busyPartitions = append(busyPartitions, ledPartition{r})
		}
	}, func() {
		h.maintenance.isRunning = false
		h.stalls.RecordActivity(h.stats.AppliedEntryCount, busyPartitions, h.config.Loop.Now())
		h.releaseDamagedWAL()
		h.iteration.Schedule()
	})
}

// runMaintenance takes the cluster time as agreedTime, as of the local time now.
func (r *replica) runMaintenance(agreedTime, now time.Time) {
	r.host.stats.MaintenanceVisitCount++
	r.idlePassCount = min(r.idlePassCount+1, minIdlePassCount)
	r.throttle.MeasureRate(r.appliedBytes, maintenanceInterval)
	r.requestUnlink(now)
	r.retention.ObserveTime(agreedTime, now)
	if r.observed.isServing {
		r.tasks.startSteps()
		if r.isLeadershipMisplaced() || r.group.HasOpenMove() {
			r.markReady()
		}
	}
}
