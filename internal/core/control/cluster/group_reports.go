package cluster

import (
	"maps"
	"slices"
	"time"

	"github.com/gammazero/deque"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/data/replica"
)

const (
	// A sample reports about maxMinorChangeCount of the groups whose size and rate have changed by less than 1/minorChangeDivisor.
	maxMinorChangeCount = 1024
	minorChangeDivisor  = 4
	// Changes below these values are minor too.
	minorSizeBytes      = 1 << 20
	minorBytesPerSecond = 4 << 10
)

// groupReports selects what the controller leader has yet to learn about the groups that this node leads.
type groupReports struct {
	host    *replica.Host
	getView func() *metadata.View

	// sent is what the leader has. While it is nil, all groups are due.
	sent map[identity.GroupID]controller.GroupReport
	// changedIDs precede queuedIDs, which has the rest of a complete report and the changes of load.
	changedIDs map[identity.GroupID]bool
	queuedIDs  deque.Deque[identity.GroupID]
	// isCompleting holds until all groups have been taken.
	isCompleting bool
	// rates covers followers too, so that a group's rate survives a change of leader.
	rates       map[identity.GroupID]rateEstimator
	sampleCount uint64
}

func newGroupReports(host *replica.Host, getView func() *metadata.View) *groupReports {
	return &groupReports{host: host, getView: getView, changedIDs: map[identity.GroupID]bool{}, rates: map[identity.GroupID]rateEstimator{}}
}

// forgetSent follows a failed report or a change of the controller leader.
func (g *groupReports) forgetSent() { g.sent = nil }

func (g *groupReports) hasQueuedGroups() bool { return g.queuedIDs.Len() > 0 }

// markChanged reports whether this node leads the group.
func (g *groupReports) markChanged(groupID identity.GroupID) (isServing bool) {
	status, exists := g.host.GetStatus(groupID)
	if !exists {
		delete(g.rates, groupID)
	}
	if g.changedIDs[groupID] = true; !status.IsServing {
		delete(g.sent, groupID)
		delete(g.changedIDs, groupID)
	}
	return status.IsServing
}

// sampleRates calls done once it has queued the groups whose load has changed.
func (g *groupReports) sampleRates(now time.Time, done func()) {
	g.sampleCount++
	stride, hasBacklog := uint64(1+len(g.sent)/maxMinorChangeCount), g.queuedIDs.Len() > len(g.rates)
	g.host.ScanStandings(func(standing replica.Standing) {
		groupID := standing.GroupID
		if g.rates[groupID] = g.rates[groupID].addSample(standing.AppliedBytes, now); !standing.IsServing || hasBacklog {
			return
		}
		status, _ := g.host.GetStatus(groupID)
		report, sent := g.describeGroup(&status), g.sent[groupID]
		if report != sent && (!isMinorChange(sent, report) || (uint64(groupID)+g.sampleCount)%stride == 0) {
			g.queuedIDs.PushBack(groupID)
		}
	}, done)
}

func isMinorChange(previous, next controller.GroupReport) bool {
	isMinor := func(previous, next, minorValue int64) bool {
		return max(next-previous, previous-next) < max(previous/minorChangeDivisor, minorValue)
	}
	return previous.Committed == next.Committed && previous.HasRate == next.HasRate &&
		isMinor(previous.SizeBytes, next.SizeBytes, minorSizeBytes) && isMinor(previous.BytesPerSecond, next.BytesPerSecond, minorBytesPerSecond)
}

// takeReports visits at most replica.MaxScanStepCount groups. assignments are those of the host.
func (g *groupReports) takeReports(assignments []*replica.Assignment) (reports []controller.GroupReport, isComplete bool) {
	if g.sent == nil {
		g.sent, g.isCompleting = map[identity.GroupID]controller.GroupReport{}, true
		g.queuedIDs.Clear()
		for _, assignment := range assignments {
			g.queuedIDs.PushBack(assignment.GroupID)
		}
	}
	for _, groupID := range slices.Backward(slices.Sorted(maps.Keys(g.changedIDs))) {
		g.queuedIDs.PushFront(groupID)
	}
	g.changedIDs = map[identity.GroupID]bool{}
	for range min(g.queuedIDs.Len(), replica.MaxScanStepCount) {
		groupID := g.queuedIDs.PopFront()
		status, _ := g.host.GetStatus(groupID)
		if report := g.describeGroup(&status); status.IsServing && report != g.sent[groupID] && !g.isCreationUnfinished(&status) {
			g.sent[groupID] = report
			reports = append(reports, report)
		}
	}
	isComplete, g.isCompleting = g.isCompleting, g.isCompleting && g.hasQueuedGroups()
	return reports, isComplete
}

// isCreationUnfinished reports whether a new group has a voter that may still be recovering. The group would not
// survive the loss of another one, and placement replaces it only before its first report. A group whose row
// precedes the History may have served clients, so it always reports.
func (g *groupReports) isCreationUnfinished(status *replica.Status) bool {
	view := g.getView()
	group, _ := view.GetGroup(status.GroupID)
	controllerGroup, _ := view.GetGroup(identity.ControllerGroupID)
	return group.IsCreating && group.Version > controllerGroup.Origin.MoveVersion && status.HealthyVoterCount < len(group.Voters)
}

func (g *groupReports) describeGroup(status *replica.Status) controller.GroupReport {
	bytesPerSecond, hasRate := g.rates[status.GroupID].getRate()
	committed := metadata.NewGroupReport(status.GroupID, status.CommittedConfiguration, status.IsSealed)
	if status.IsSealed {
		committed.SealedTerm = status.Term
	}
	return controller.GroupReport{
		Committed:      committed,
		SizeBytes:      status.SizeBytes,
		BytesPerSecond: bytesPerSecond,
		HasRate:        hasRate,
	}
}
