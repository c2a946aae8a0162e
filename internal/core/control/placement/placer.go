package placement

import (
	"slices"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

// minReusedGroupCount is the size of a cluster from which its model costs more than a creation does.
const minReusedGroupCount = 1000

// Placer is PlaceGroups for a series of creations. It keeps its model of the cluster, with the groups that it has placed,
// while nothing else changes. A creation then costs its own size, and concurrent ones do not choose the same nodes.
// The owner replaces a Placer within seconds, because its model keeps the loads of the first call. The zero value is ready for use.
type Placer struct {
	model *creator
	// lastView is that of the last call, and placedCount counts the groups of model that model.view lacks.
	lastView    *metadata.View
	placedCount int
}

// PlaceGroups is the function of that name, and assumes that the groups will be created.
func (r *Placer) PlaceGroups(input Input, topicID identity.Token, groupCount, replicaCount int) ([][]identity.NodeID, error) {
	if !r.refreshModel(input, topicID) {
		r.model, r.placedCount = newCreationModel(input), 0
	}
	placements, err := r.model.placeGroups(topicID, groupCount, replicaCount)
	r.lastView, r.placedCount = input.View, r.placedCount+len(placements)
	if err != nil {
		r.model = nil // it may have some of the groups
	}
	return placements, err
}

// refreshModel updates the status of the nodes, and reports whether the model then describes input.
func (r *Placer) refreshModel(input Input, topicID identity.Token) bool {
	p, view := r.model, input.View
	if p == nil || view.CountGroups() < minReusedGroupCount || view.CountNodes() != len(p.nodes) || view.Settings != p.view.Settings ||
		int(view.LastGroupID-p.view.LastGroupID) > r.placedCount || p.topics[topicID] != nil {
		return false
	}
	groupIDs, isKnown := view.ListChangedGroups(r.lastView)
	if !isKnown || slices.ContainsFunc(groupIDs, func(id identity.GroupID) bool {
		row, exists := view.GetGroup(id)
		return !exists || row.IsMoving() || id <= p.view.LastGroupID && !r.wasCreating(id)
	}) {
		return false
	}
	for row := range view.Nodes() {
		n, status := p.nodesByID[row.ID], input.GetNodeStatus(row.ID)
		if n == nil || row.Version != n.version || status.IsLive != n.IsLive {
			return false
		}
		if n.NodeStatus = status; n.isTarget != p.disks.isTarget(n) {
			return false
		}
	}
	return true
}

func (r *Placer) wasCreating(groupID identity.GroupID) bool {
	row, _ := r.lastView.GetGroup(groupID)
	return row.IsCreating
}
