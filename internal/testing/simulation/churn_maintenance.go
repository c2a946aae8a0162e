package simulation

import (
	"time"

	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

var countMaintenanceQuorum = newCounter("churn.quorum_beside_maintenance")

func (o *operator) toggleMaintenance() bool {
	node, _ := o.chooseNode(metadata.NodeActive, metadata.NodeDraining, metadata.NodeRemoving)
	if node.IsInMaintenance() {
		o.request = &controller.Request{EndMaintenance: &controller.EndMaintenance{NodeID: node.ID}}
	} else {
		ttl := chooseOne(o.random, time.Second, 15*time.Second)
		o.request = &controller.Request{StartMaintenance: &controller.StartMaintenance{NodeID: node.ID, TTL: ttl}}
	}
	return true
}

func (o *operator) changeSettings() bool {
	o.request = &controller.Request{ChangeSettings: &metadata.ChangeSettings{
		IsRebalancing:          new(drawBool(o.random, 0.7)),
		TransferBytesPerSecond: new(chooseOne[int64](o.random, 0, 4<<20)),
		TransferConcurrency:    new(chooseOne(o.random, 1, 4)),
	}}
	if o.view.Supports(version.RefillDelay) {
		o.request.ChangeSettings.RefillDelayMillis = new(chooseOne[int64](o.random, 0, 3000))
	}
	return true
}

// checkMaintenance requires that the nodes in maintenance hold a minority of each group's voters.
func (s *simulation) checkMaintenance(view *metadata.View) {
	for group := range view.Groups() {
		reservedCount := 0
		for _, voter := range group.Voters {
			if node, _ := view.GetNode(voter.NodeID); node.IsInMaintenance() {
				reservedCount++
			}
		}
		if 2*reservedCount >= len(group.Voters) {
			reportViolation(checkMembership, "%d of the %d voters of group %d are in maintenance", reservedCount, len(group.Voters), group.ID)
		}
		if reservedCount > 0 {
			s.addCount(countMaintenanceQuorum)
		}
	}
}
