package controller

import (
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/placement"
)

// capturePlacementInput returns a copy of the observations, which any goroutine may read.
func (c *Controller) capturePlacementInput() placement.Input {
	nodes, now := make(map[identity.NodeID]placement.NodeStatus, len(c.members)), c.config.Loop.Now()
	for nodeID, m := range c.members {
		downtime := max(c.getDowntime(nodeID), c.health.GetAssessment(nodeID).Downtime)
		nodes[nodeID] = placement.NodeStatus{
			IsLive:                m.isLive && m.health.IsInService() || c.isReplacementConnecting(nodeID),
			Health:                m.getHealth(),
			Reachability:          c.health.GetReachability(nodeID),
			Assessment:            c.strains.GetAssessment(nodeID),
			RecentlyReleasedBytes: m.released.getBytes(now),
			Downtime:              downtime,
			IsExpectedBack:        m.absence.isExpectedBack,
			HasReplacement:        m.absence.hasReplacement,
			WasLagging:            m.lag.isAvoided(),
			LaggingGroupIDs:       m.lag.listGroupIDs(),
			IsRefillDelayed:       c.isRefillDelayed(m, now),
			IsStalled:             m.moves.isStalled(),
			LacksRemoteStore:      m.storeAccess.isLacking(),
			DiskUsedBytes:         m.disk.UsedBytes,
			DiskCapacityBytes:     m.disk.TotalBytes,
			MaxReplicaCount:       m.maxReplicaCount,
			IsDiskUnknown:         m.disk == DiskUsage{} && m.reportedAt.IsZero() && !c.isReplacement(nodeID),
			IsDiskExhausted:       m.isLive && m.disk.IsExhausted,
			IsDiskOutdated:        m.isLive && m.disk.IsOutdated,
		}
	}
	loads, remainingBytes := c.loads.takeSnapshot(), c.listRemainingBytes()
	return placement.Input{
		View:               c.view,
		Limits:             c.config.Limits,
		ControllerLeaderID: c.config.NodeID,
		GetNodeStatus:      func(nodeID identity.NodeID) placement.NodeStatus { return nodes[nodeID] },
		GetGroupLoad: func(groupID identity.GroupID) placement.GroupLoad {
			load, isKnown := loads.findLoad(groupID)
			load.IsUnknown, load.SteadyTime = !isKnown, now.Sub(load.steadySince)
			if remaining, isCopying := remainingBytes[groupID]; isCopying {
				load.CopiedBytes = max(0, load.SizeBytes-remaining)
			}
			return load.GroupLoad
		},
	}
}

// listRemainingBytes returns, by group, what the targets of open moves have yet to copy according to their reports.
func (c *Controller) listRemainingBytes() map[identity.GroupID]int64 {
	remainingBytes := map[identity.GroupID]int64{}
	for nodeID, m := range c.members {
		for _, transfer := range m.transfers {
			if group, _ := c.view.GetGroup(transfer.GroupID); transfer.HasGap && group.Move.Add.NodeID == nodeID {
				remainingBytes[group.ID] = transfer.RemainingBytes
			}
		}
	}
	return remainingBytes
}

// hasDownMember reports whether time alone can change a plan.
func (c *Controller) hasDownMember() bool {
	for _, m := range c.members {
		if !m.isLive || !m.health.IsInService() {
			return true
		}
	}
	return false
}

// requestPlan plans as soon as the pacing allows. Without events, and while all nodes
// are live, no plan is computed.
func (c *Controller) requestPlan() { c.plans.requestPlan() }
