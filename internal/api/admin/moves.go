package admin

import (
	"context"
	"fmt"
	"net/http"
	"strings"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/control/controller"
)

const movesPath = "/v1/moves"

// ErrDrainImpossible marks a drain that cannot finish until an operator adds capacity.
var ErrDrainImpossible = errcode.New("drain_impossible", "cannot be emptied")

// DrainPreview is the response of GET /v1/nodes/drain-preview.
type DrainPreview struct {
	NodeResult
	MoveList
	// Shortages names the nodes and disk space without which the drain cannot finish.
	Shortages []string `json:"shortages"`
	// Warnings names what only delays the drain, and what it costs in zone spread.
	Warnings []string `json:"warnings"`
}

// Check returns an error that wraps ErrDrainImpossible if p has shortages.
func (p DrainPreview) Check() error {
	if len(p.Shortages) == 0 {
		return nil
	}
	return fmt.Errorf("%s %w: %s", p.NodeSelector, ErrDrainImpossible, strings.Join(p.Shortages, "; "))
}

// ListMoves returns the open moves, and those that have yet to start.
func (c *Client) ListMoves(ctx context.Context) (MoveList, error) {
	var list MoveList
	err := c.Call(ctx, Request{Method: http.MethodGet, Path: movesPath}, &list)
	return list, err
}

// PreviewDrain returns what it takes to empty a node, and changes nothing.
func (c *Client) PreviewDrain(ctx context.Context, selector NodeSelector) (DrainPreview, error) {
	var preview DrainPreview
	err := c.Call(ctx, Request{Method: http.MethodGet, Path: "/v1/nodes/drain-preview" + formatNodeQuery(selector)}, &preview)
	return preview, err
}

func (s *nodeService) listMoves(request *http.Request) (MoveList, error) {
	moves, err := sched.Await(request.Context(), s.Loop, s.Core.Agent.ListMoves)
	return describeMoves(moves), err
}

func (s *nodeService) previewDrain(request *http.Request) (DrainPreview, error) {
	nodes, err := s.selectQueriedNodes(request)
	if err != nil {
		return DrainPreview{}, err
	}
	if len(nodes) != 1 {
		return DrainPreview{}, fmt.Errorf("%w: expected 1 node, actual %d", errcode.ErrInvalidArgument, len(nodes))
	}
	preview, err := sched.Await(request.Context(), s.Loop, func(done func(controller.DrainPreview, error)) {
		s.Core.Agent.PreviewDrain(nodes[0].NodeID, done)
	})
	return DrainPreview{
		NodeResult: nodes[0],
		MoveList:   describeMoves(preview.Moves),
		Shortages:  append([]string{}, preview.Shortages...), // never null
		Warnings:   append([]string{}, preview.Warnings...),
	}, err
}

func describeMoves(statuses []controller.MoveStatus) MoveList {
	moves := make([]Move, len(statuses))
	var totalBytes, remainingBytes, bytesPerSecond int64
	for index, move := range statuses {
		moves[index] = Move{
			Topic: move.Group.Topic, Partition: move.Group.Partition, GroupID: move.Group.ID,
			Source: move.Source.Name, SourceNodeID: move.Source.ID, Target: move.Target.Name, TargetNodeID: move.Target.ID,
			Reason: move.Reason.String(), State: move.State, BlockedReason: move.BlockedReason,
			CopyProgress: newCopyProgress(move.TotalBytes, move.RemainingBytes, move.BytesPerSecond),
		}
		totalBytes += move.TotalBytes
		remainingBytes += move.RemainingBytes
		bytesPerSecond += move.BytesPerSecond
	}
	return MoveList{Moves: moves, CopyProgress: newCopyProgress(totalBytes, remainingBytes, bytesPerSecond)}
}

func newCopyProgress(totalBytes, remainingBytes, bytesPerSecond int64) CopyProgress {
	progress := CopyProgress{TotalBytes: totalBytes, RemainingBytes: remainingBytes, BytesPerSecond: bytesPerSecond}
	if bytesPerSecond > 0 {
		progress.RemainingMillis = new(int64(1000 * float64(remainingBytes) / float64(bytesPerSecond)))
	}
	return progress
}
