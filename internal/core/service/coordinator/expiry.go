package coordinator

import (
	"maps"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/statemachine"
)

const (
	// offsetRetention is how long a group without members keeps its offsets after its last command.
	offsetRetention = 7 * 24 * time.Hour
	// unusedGroupRetention replaces offsetRetention for a group that has no offsets.
	unusedGroupRetention = 10 * time.Minute
	expiryScanInterval   = time.Minute
)

// expiry deletes the groups that have expired at the time of its command, and the
// offsets of deleted partitions. Groups whose last command had no time take its time.
type expiry struct {
	RetiredPartitionIDs []identity.GroupID `cbor:"1,keyasint,omitempty"`
	Scans               []subscriptionScan `cbor:"120,keyasint,omitempty"`
}

type expiryPlanner struct {
	getView    func() *metadata.View
	lastScanAt time.Time
}

// PlanCommand returns an expiry if one would change something.
func (m *Machine) PlanCommand(now time.Time) []byte {
	planner := &m.expiryPlanner
	if now.IsZero() || now.Sub(planner.lastScanAt).Abs() < expiryScanInterval {
		return nil
	}
	planner.lastScanAt = now
	changesGroup, partitionIDs := m.transactions.NeedsTime(now.UnixMilli()), map[identity.GroupID]bool{}
	view := planner.getView()
	var scans []subscriptionScan
	for g := range m.visitGroups {
		if view.Supports(version.UnsubscribedOffsets) {
			if scan, hasEffect := g.scanSubscriptions(view, now.UnixMilli()); hasEffect {
				scans = append(scans, scan)
			}
		}
		changesGroup = changesGroup || g.ActiveUnixMillis == statemachine.UnknownMillis || g.isExpired(now.UnixMilli())
		for index := range g.Offsets {
			partitionIDs[g.Offsets[index].PartitionID] = true
		}
	}
	maps.DeleteFunc(partitionIDs, func(partitionID identity.GroupID, _ bool) bool { return !view.IsGroupRetired(partitionID) })
	if !changesGroup && len(partitionIDs)+len(scans) == 0 {
		return nil
	}
	return command{Expiry: &expiry{RetiredPartitionIDs: slices.Sorted(maps.Keys(partitionIDs)), Scans: scans}}.encode(now)
}

func (g *group) isExpired(unixMillis int64) bool {
	retention := offsetRetention
	if len(g.Offsets) == 0 {
		retention = unusedGroupRetention
	}
	return g.countMembers() == 0 && len(g.Pending) == 0 && unixMillis-g.ActiveUnixMillis >= retention.Milliseconds()
}

func (m *Machine) applyExpiry(e *expiry, unixMillis int64) {
	m.transactions.AdvanceTime(unixMillis)
	for _, scan := range e.Scans {
		if g, _ := m.getGroup(scan.Group); g.hasSettledSubscriptions() && g.Generation == scan.Generation {
			_ = m.changeGroup(g.Name, 0, 0, func(g *group, _ int) error { // the change returns no error
				g.applyScan(&scan, unixMillis)
				return nil
			})
		}
	}
	isRetired := newPartitionFilter(e.RetiredPartitionIDs)
	for _, g := range slices.Collect(m.visitGroups) {
		if g.isExpired(unixMillis) {
			m.deleteGroup(g)
		} else if g.ActiveUnixMillis == statemachine.UnknownMillis || slices.ContainsFunc(g.Offsets, isRetired) {
			_ = m.changeGroup(g.Name, 0, 0, func(g *group, _ int) error { // the change returns no error
				if g.ActiveUnixMillis == statemachine.UnknownMillis {
					g.ActiveUnixMillis = unixMillis
				}
				g.removeOffsets(isRetired)
				return nil
			})
		}
	}
}
