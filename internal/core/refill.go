package core

import (
	"log/slog"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

// RefillStats describes the refills of a node since its process started.
type RefillStats struct {
	IsRefilling bool
	// The remaining fields are totals over the completed refills.
	CompletedCount uint64
	CopiedBytes    uint64
	Duration       time.Duration
}

// refillMeter times each refill until its last move has closed. The refill of a node that
// started empty, or during that refill, counts from the process start, and any other from its first move.
type refillMeter struct {
	logger *slog.Logger
	stats  RefillStats
	// startTime is zero while the node has partitions and no refill. startBytes is what it had copied by then.
	startTime  time.Time
	startBytes uint64
	// startVoterCount is the number of groups in which the node was a voter at startTime.
	startVoterCount int
	// abortingCount is the number of open moves of the refill if all of them are aborting, and otherwise 0.
	// Their end completes the refill only if more moves than that have finished.
	abortingCount int
}

// observeView is called with each view, and with the bytes that the process has copied so far.
func (m *refillMeter) observeView(view *metadata.View, nodeID identity.NodeID, copiedBytes uint64, now time.Time) {
	isRefilling, isAborting := false, true
	moveCount, voterCount := 0, view.CountReplicas(nodeID)
	controllerGroup, _ := view.GetGroup(identity.ControllerGroupID)
	_, isControllerMember := controllerGroup.FindMember(nodeID)
	hasPartitions := voterCount > 1 || voterCount == 1 && !isControllerMember
	for group := range view.MovesOnNode(nodeID) {
		if group.Move.Add.NodeID != nodeID {
			continue
		}
		if voterCount--; group.IsRefill {
			moveCount++
			isRefilling, isAborting = true, isAborting && group.Move.IsAborting
		}
	}
	switch {
	case isRefilling && m.startTime.IsZero():
		m.startTime, m.startBytes, m.startVoterCount = now, copiedBytes, voterCount
	case isRefilling:
	case m.stats.IsRefilling && (m.abortingCount == 0 || voterCount-m.startVoterCount > m.abortingCount):
		m.recordRefill(copiedBytes-m.startBytes, now.Sub(m.startTime))
		m.startTime = time.Time{}
	case hasPartitions:
		m.startTime = time.Time{}
	}
	if m.stats.IsRefilling, m.abortingCount = isRefilling, 0; isAborting {
		m.abortingCount = moveCount
	}
}

func (m *refillMeter) recordRefill(copiedBytes uint64, duration time.Duration) {
	if copiedBytes == 0 { // as in a new cluster
		return
	}
	m.stats.CompletedCount++
	m.stats.CopiedBytes += copiedBytes
	m.stats.Duration += duration
	m.logger.Info("refill completed", "bytes", copiedBytes, "seconds", duration.Round(time.Millisecond).Seconds())
}

// GetRefillStats returns the current gauge and counters. It runs on the loop.
func (c *Core) GetRefillStats() RefillStats { return c.refills.stats }
