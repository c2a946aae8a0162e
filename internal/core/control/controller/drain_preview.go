package controller

import (
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/control/placement"
)

// DrainPreview is what it takes to empty a node.
type DrainPreview struct {
	// Moves has the open moves off the node, and then the others.
	Moves []MoveStatus `cbor:"1,keyasint"`
	// Shortages names the nodes and disk space without which the drain cannot finish.
	Shortages []string `cbor:"2,keyasint"`
	// Warnings names what only delays the drain, and what it costs in zone spread.
	Warnings []string `cbor:"3,keyasint"`
}

// PreviewDrain calls done with the rest of a node's drain, whether or not that has
// started. It changes nothing. The preview of a retired node is empty.
func (c *Controller) PreviewDrain(nodeID identity.NodeID, done func(DrainPreview, error)) {
	fail := func(err error) { done(DrainPreview{}, err) }
	c.runConfirmed(fail, func() {
		drain := metadata.Operation{SetNodeState: &metadata.SetNodeState{NodeID: nodeID, State: metadata.NodeDraining}}
		view, _, err := c.view.ApplyCommand(c.view.NewCommand(drain))
		node, exists := view.GetNode(nodeID)
		if err != nil || !exists {
			fail(err)
			return
		}
		current, _ := c.view.GetNode(nodeID)
		input, nodeCountErr := c.capturePlacementInput(), c.checkNodeCountWithout(current)
		input.View = view
		groups := slices.Collect(view.GroupsOnNode(nodeID))
		c.inspectMoves(groups, func(result inspection) {
			c.config.WorkQueue.Post(func() {
				preview := moveDescriber{result, input}.previewDrain(node, groups, nodeCountErr)
				c.config.Loop.Post(func() { done(preview, nil) })
			})
		})
	})
}

func (d moveDescriber) previewDrain(node metadata.Node, groups []metadata.Group, nodeCountErr error) DrainPreview {
	input := d.Input
	input.GetGroupLoad = func(groupID identity.GroupID) placement.GroupLoad {
		load := d.GetGroupLoad(groupID)
		load.SizeBytes = d.getSizeBytes(groupID)
		return load
	}
	pending := placement.PreviewDrain(input, node.ID)
	leavingGroups := slices.DeleteFunc(groups, func(group metadata.Group) bool { return group.Move.Remove.NodeID != node.ID })
	preview := DrainPreview{Moves: d.describeMoves(leavingGroups, nil)}
	for _, move := range pending {
		status := d.describePendingMove(move)
		if status.State == MoveQueued {
			status.State = MovePlanned
		}
		preview.Moves = append(preview.Moves, status)
	}
	preview.Shortages, preview.Warnings = d.explainDrain(node, pending, nodeCountErr)
	return preview
}

func (d moveDescriber) explainDrain(node metadata.Node, pending []placement.PendingMove, nodeCountErr error) (shortages, warnings []string) {
	causeCounts, collocatedCount, unplacedBytes := map[placement.Cause]int{}, 0, int64(0)
	for _, move := range pending {
		causeCounts[move.Cause]++
		if move.WorsensSpread {
			collocatedCount++
		}
		if move.Cause == placement.CauseDiskFull {
			unplacedBytes += d.getSizeBytes(move.GroupID)
		}
	}
	if count := causeCounts[placement.CauseNoTarget]; count > 0 {
		if nodeCountErr != nil {
			shortages = append(shortages, nodeCountErr.Error())
		} else {
			warnings = append(warnings, fmt.Sprintf("every node that could receive %s is unreachable or in maintenance", english.Plural(count, "replica", "")))
		}
	}
	if count := causeCounts[placement.CauseNoMemory]; count > 0 {
		shortages = append(shortages, "too little memory: no eligible node has room for "+english.Plural(count, "replica", ""))
	}
	if count := causeCounts[placement.CauseDiskFull]; count > 0 {
		shortages = append(shortages, fmt.Sprintf("too little disk space: no eligible node has room for %s with %s",
			english.Plural(count, "replica", ""), humanize.IBytes(uint64(unplacedBytes))))
	}
	for _, cause := range []placement.Cause{placement.CauseNoQuorum, placement.CauseVoterDown, placement.CauseStalled, placement.CauseDisconnected} {
		if count := causeCounts[cause]; count > 0 {
			warnings = append(warnings, fmt.Sprintf("%s cannot move: %s", english.Plural(count, "replica", ""), cause))
		}
	}
	if collocatedCount > 0 {
		warnings = append(warnings, fmt.Sprintf("zone %q has too few eligible nodes, which worsens the zone spread of %s",
			node.Zone, english.Plural(collocatedCount, "group", "")))
	}
	return shortages, warnings
}
