package controller

import (
	"errors"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/control/placement"
)

const (
	// A plan is followed by a pause of planPauseFactor times its duration, so planning uses a fifth
	// of one core and creations rarely wait for it. After a plan that opens moves, a pause above
	// maxMovingPlanPause would leave nodes without any.
	planPauseFactor    = 4
	minPlanPause       = 2 * time.Millisecond
	maxMovingPlanPause = 500 * time.Millisecond
	// downtimePlanInterval is the resolution of the timeouts of unreachable nodes.
	downtimePlanInterval = 500 * time.Millisecond
	// loadPlanDelay is how long changes of load and disk usage wait for a plan.
	loadPlanDelay = 5 * time.Second
)

// requestPlan plans as soon as the pacing allows. Without events, and while all nodes
// are live, no plan is computed.
func (c *Controller) requestPlan() {
	c.needsPlan = true
	c.planning.Schedule()
}

func (c *Controller) startPlan() {
	if c.isPlanning {
		c.needsPlan = true
		return
	}
	if pause := c.nextPlanAt.Sub(c.config.Loop.Now()); pause > 0 {
		c.planning.ScheduleAfter(pause)
		return
	}
	c.isPlanning, c.needsPlan = true, false
	input, addressChanges := c.capturePlacementInput(), c.listAddressChanges()
	c.config.WorkQueue.Post(func() {
		startedAt := c.config.WorkQueue.Now()
		plan := placement.PlanChanges(input)
		commands := divideCommand(input.View.NewCommand(append(addressChanges, plan.Operations...)...))
		pause := getPlanPause(plan, c.config.WorkQueue.Now().Sub(startedAt))
		c.config.Loop.Post(func() {
			c.nextPlanAt = c.config.Loop.Now().Add(pause)
			c.recordOutage(plan.OutageNodeIDs)
			c.executePlan(commands)
		})
	})
}

// getPlanPause returns the time from the end of plan, which took duration, to the next one.
func getPlanPause(plan placement.Plan, duration time.Duration) time.Duration {
	pause := max(planPauseFactor*duration, minPlanPause)
	if slices.ContainsFunc(plan.Operations, func(operation metadata.Operation) bool { return operation.OpenMove != nil }) {
		return min(pause, maxMovingPlanPause)
	}
	return pause
}

// divideCommand keeps the operations on one group together and in order, because those of a later command would be stale.
func divideCommand(whole metadata.Command) (parts []metadata.Command) {
	partIndexes := map[identity.GroupID]int{}
	for _, operation := range whole.Operations {
		var groupID identity.GroupID
		switch {
		case operation.OpenMove != nil:
			groupID = operation.OpenMove.GroupID
		case operation.AbortMove != nil:
			groupID = operation.AbortMove.GroupID
		case operation.ReplaceGroup != nil:
			groupID = operation.ReplaceGroup.GroupID
		case operation.SetPreferredLeader != nil:
			groupID = operation.SetPreferredLeader.GroupID
		}
		index, isKnown := partIndexes[groupID]
		if !isKnown {
			index = len(partIndexes) / maxGroupsPerCommand
			partIndexes[groupID] = index
		}
		if index == len(parts) {
			parts = append(parts, whole)
			parts[index].Operations = nil
		}
		parts[index].Operations = append(parts[index].Operations, operation)
	}
	return parts
}

func (c *Controller) executePlan(commands []metadata.Command) {
	if len(commands) == 0 {
		c.finishPlan()
		return
	}
	baseVersion := commands[0].BaseVersion
	c.proposeCommand(commands[0], func(err error) {
		c.config.Logger.Debug("proposed a plan", "operation_count", len(commands[0].Operations), "error", err)
		c.needsPlan, commands = true, commands[1:]
		if c.view.Version == baseVersion {
			c.nextPlanAt = c.config.Loop.Now().Add(proposalRetryDelay)
		}
		if err != nil && !errors.Is(err, metadata.ErrStale) {
			commands = nil
		}
		c.executePlan(commands)
	})
}

func (c *Controller) finishPlan() {
	c.isPlanning = false
	if c.needsPlan {
		c.planning.Schedule()
		return
	}
	for _, m := range c.members {
		if !m.isLive || !m.health.IsInService() {
			c.planning.ScheduleAfter(downtimePlanInterval)
			return
		}
	}
}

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
			load, isKnown := loads.getLoad(groupID)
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
