package controller

import (
	"maps"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/clustertime"
	"github.com/churnlog/churnlog/internal/core/control/load"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/data/catchup"
	"github.com/churnlog/churnlog/internal/core/peer/health"
)

const (
	// maxGroupsPerCommand bounds the time for which a plan or a batch of reports occupies the loops that apply it.
	maxGroupsPerCommand = 256
	// The report of a move waits reportDelayPerMove for each move that has none yet.
	reportDelayPerMove = 5 * time.Millisecond
	maxReportDelay     = 250 * time.Millisecond
	// In a smaller cluster than minBatchedCreationNodeCount, few nodes lead the groups of a new topic, and few store each view.
	minBatchedCreationNodeCount = 16
	// verificationDelay lets the reports of nodes that return together share a review.
	verificationDelay = 50 * time.Millisecond
	// proposalRetryDelay follows a proposal that failed or changed nothing.
	proposalRetryDelay = 100 * time.Millisecond
)

// Report is what a node tells the controller leader without being asked.
type Report struct {
	// IsComplete means that Groups is a part of all groups that the node leads, and not only of the changes.
	IsComplete  bool               `cbor:"1,keyasint"`
	Groups      []GroupReport      `cbor:"2,keyasint"`
	Disk        DiskUsage          `cbor:"3,keyasint"`
	Observation health.Observation `cbor:"4,keyasint"`
	// WallUnixMillis is a reading of the node's own wall clock.
	WallUnixMillis int64 `cbor:"20,keyasint,omitempty"`
	// WallJumpCount changes whenever the node has seen that clock jump.
	WallJumpCount uint64 `cbor:"21,keyasint,omitempty"`
	// Transfers are the copies that the node receives.
	Transfers []catchup.Progress `cbor:"30,keyasint,omitempty"`
	// AdvancingTargets is replica.Host.ListAdvancingTargets.
	AdvancingTargets []catchup.Progress `cbor:"31,keyasint,omitempty"`
	// LacksRemoteStore is RemoteHealth.LacksStore.
	LacksRemoteStore bool `cbor:"60,keyasint,omitempty"`
	// Load is set once per ReportInterval. An earlier release omits it.
	Load *load.Sample `cbor:"100,keyasint,omitempty"`
	// Strain is that of the last ReportResponse, so that it outlasts a controller leader.
	Strain load.Strain `cbor:"101,keyasint,omitempty"`
	// MaxReplicaCount is that of placement.NodeStatus.
	MaxReplicaCount int `cbor:"140,keyasint,omitempty"`
}

// ReportResponse is the controller leader's answer to a Report.
type ReportResponse struct {
	// Time is nil only from a node that supports no cluster version above 1.
	Time   *clustertime.Agreement `cbor:"20,keyasint"`
	Strain load.Strain            `cbor:"100,keyasint,omitempty"`
}

// DiskUsage describes the file system of a node's data directory.
type DiskUsage struct {
	UsedBytes  int64 `cbor:"1,keyasint"`
	TotalBytes int64 `cbor:"2,keyasint"`
	// IsExhausted also covers inodes and quotas, which the sizes do not show.
	IsExhausted bool `cbor:"3,keyasint,omitempty"`
	// IsOutdated means that peers know of a later state of one of the node's sole replicas.
	IsOutdated bool `cbor:"20,keyasint,omitempty"`
}

// DiffersFrom reports whether the usage has changed by a fiftieth of the disk, which is worth a report and a plan at once.
func (u DiskUsage) DiffersFrom(previous DiskUsage) bool {
	return 50*max(u.UsedBytes-previous.UsedBytes, previous.UsedBytes-u.UsedBytes) > u.TotalBytes
}

// GroupReport is the state of one group according to its leader.
type GroupReport struct {
	Committed metadata.ReportGroup `cbor:"1,keyasint"`
	SizeBytes int64                `cbor:"2,keyasint"`
	// BytesPerSecond is the append rate, if the replica is old enough for HasRate.
	BytesPerSecond int64 `cbor:"3,keyasint"`
	HasRate        bool  `cbor:"4,keyasint"`
}

// HandleReport records a report, and proposes its committed facts until the metadata
// reflects them or the term ends.
func (c *Controller) HandleReport(from identity.NodeID, report Report) ReportResponse {
	sender := c.members[from]
	if sender == nil {
		return ReportResponse{Time: &clustertime.Agreement{}}
	}
	needsPlan := report.IsComplete || report.Disk.DiffersFrom(sender.disk)
	if report.Load != nil {
		c.strains.AddSample(from, *report.Load, report.Strain, c.config.Loop.Now())
	}
	sender.hasReported, sender.lastReportAt = true, c.config.Loop.Now()
	sender.disk, sender.transfers, sender.reportedAt = report.Disk, report.Transfers, c.config.Loop.Now()
	sender.storeAccess.isFailing = report.LacksRemoteStore
	sender.maxReplicaCount = report.MaxReplicaCount
	c.updateLiveness(sender)
	c.recordAdvancingTargets(report.AdvancingTargets)
	if c.health.RecordObservation(from, report.Observation, sender.reportedAt); sender.health == health.Unverified {
		c.memberReview.ScheduleAfter(verificationDelay)
	}
	for _, group := range report.Groups {
		if _, exists := c.view.GetGroup(group.Committed.GroupID); exists {
			c.recordGroupReport(group)
		}
	}
	if needsPlan {
		c.requestPlan()
	} else {
		c.plans.requestPlanAfter(loadPlanDelay)
	}
	c.clocks.AddReading(from, report.WallUnixMillis, report.WallJumpCount)
	return ReportResponse{Time: new(c.clocks.GetAgreement()), Strain: c.strains.GetAssessment(from).Strain}
}

func (c *Controller) recordGroupReport(report GroupReport) {
	groupID := report.Committed.GroupID
	c.loads.setLoad(groupID, c.loads.getLoad(groupID).addReport(report, c.config.Loop.Now()))

	switch {
	case !c.view.NeedsReport(report.Committed):
	case c.view.NeedsOffsetReset(groupID) && !report.Committed.IsSealed:
		c.offsetResets.reports[groupID] = report.Committed
		c.offsetResets.start.ScheduleAfter(offsetResetDelay)
	default:
		c.queueReport(report.Committed)
	}
}

func (c *Controller) queueReport(report metadata.ReportGroup) {
	// A seal is final, so the late report of an earlier leader must not displace it.
	if c.view.NeedsReport(report) && !c.unappliedReports[report.GroupID].IsSealed {
		c.unappliedReports[report.GroupID] = report
		c.reportCommit.ScheduleAfter(c.getReportDelay(report))
	}
}

// getReportDelay lets the report of a move wait for those of the other open moves, and that of a new group for the other new ones. Each
// command makes the affected nodes store their views and reconcile all their replicas.
func (c *Controller) getReportDelay(report metadata.ReportGroup) time.Duration {
	awaitedCount := c.view.CountMoves()
	switch {
	case report.IsSealed, report.MoveVersion == 0 && c.view.CountNodes() < minBatchedCreationNodeCount:
		return 0
	case report.MoveVersion == 0:
		awaitedCount = c.view.CountCreatingGroups()
	}
	return min(time.Duration(awaitedCount-len(c.unappliedReports))*reportDelayPerMove, maxReportDelay)
}

// commitReports keeps one command in flight, so batches grow with the report rate.
func (c *Controller) commitReports() {
	if c.isCommittingReport || len(c.unappliedReports) == 0 {
		return
	}
	groupIDs := slices.Sorted(maps.Keys(c.unappliedReports))
	var operations []metadata.Operation
	for _, groupID := range groupIDs[:min(len(groupIDs), maxGroupsPerCommand)] {
		report := c.unappliedReports[groupID]
		group, _ := c.view.GetGroup(groupID)
		// A seal proves a deletion, also one that a fork or a recovery of the controller has lost.
		if topic, _ := c.view.GetTopicByID(group.TopicID); report.IsSealed && !topic.IsDeleting {
			operations = append(operations, metadata.Operation{DeleteTopic: &metadata.DeleteTopic{ID: topic.ID}})
		}
		operations = append(operations, metadata.Operation{ReportGroup: &report})
	}
	c.isCommittingReport = true
	c.proposeCommand(c.view.NewCommand(operations...), func(err error) {
		c.isCommittingReport = false
		if err != nil {
			c.reportCommit.ScheduleAfter(proposalRetryDelay)
		} else {
			c.reportCommit.Schedule()
		}
	})
}
