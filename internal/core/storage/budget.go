package storage

import (
	"slices"

	"github.com/churnlog/churnlog/internal/core/raft"
)

// Two quantities are bounded, as fractions of the budget. The age of the
// oldest pin is the size of the WAL. The replay bytes are the entries that no durable
// checkpoint covers, which a restart holds in memory.
const (
	// A replica is due at maxReplicaFraction of replay bytes, which also bounds its unsynced files.
	maxReplicaFraction = 1.0 / 8
	// Above maxUncapturedFraction in all replicas, some with earlyBatchFraction together are due.
	maxUncapturedFraction = 1.0 / 2
	earlyBatchFraction    = 1.0 / 16
	// No checkpoint starts while the running ones cover maxRunningFraction. After a
	// restart, a capture first copies all of that into segment buffers.
	maxRunningFraction = 1.0 / 4

	// Above either of these, the node appends no entries.
	maxReplayFraction = 3.0 / 4
	maxPinAgeFraction = 5.0 / 4
	// Within nearMarginFraction of either, the node is near its budget.
	nearMarginFraction = 1.0 / 8

	// replayEntryOverheadBytes approximates the memory of a replayed entry besides its data.
	replayEntryOverheadBytes = 96

	// A checkpoint costs a sync however little it writes. So the budget grows by Config.WALBudgetBytes for each
	// replicasPerBudget replicas, up to Config.MaxWALBudgetScale times that and 1/freeSpacePerBudget of the free space.
	replicasPerBudget  = 2048
	freeSpacePerBudget = 8
	// It loses at most 1/budgetDecayDivisor per maintenance interval, so that checkpoints can follow.
	budgetDecayDivisor = 32
)

func (c *checkpointer) getBudgetBytes() int64 {
	return max(c.store.config.WALBudgetBytes, c.scaledBudgetBytes)
}

func (c *checkpointer) growBudget() {
	config := &c.store.config
	budgetBytes := min(config.WALBudgetBytes*int64(len(c.store.replicas))/replicasPerBudget, config.WALBudgetBytes*int64(config.MaxWALBudgetScale))
	if usage := c.store.GetUsage(); usage.TotalBytes > 0 {
		budgetBytes = min(budgetBytes, usage.AvailableBytes/freeSpacePerBudget)
	}
	c.scaledBudgetBytes = max(c.scaledBudgetBytes, budgetBytes)
}

// updateBudget runs once per maintenance interval.
func (c *checkpointer) updateBudget() {
	c.scaledBudgetBytes -= c.scaledBudgetBytes / budgetDecayDivisor
	c.growBudget()
	// Due times that a larger budget has set must not let the pins exceed this one.
	remainingCount := c.getMaxPinCount()
	c.byPin.Ascend(func(replica *Replica) bool {
		state := &replica.checkpoint
		if !c.exceedsBudget(c.countRetainedAppendBytes(replica), 1) {
			return false
		}
		if state.dueAt > c.appendedBytes {
			c.requestCheckpoint(replica)
		}
		remainingCount--
		return remainingCount > 0
	})
}

// IsOverBudget reports whether checkpoints lag so far, or behind the free space, that the caller must
// append no entries. It is false while they lack disk space, which only further entries can free.
func (s *Store) IsOverBudget() bool { return s.checkpoints.exceedsLimits(0) }

// IsNearBudget is like IsOverBudget, but becomes true earlier.
func (s *Store) IsNearBudget() bool { return s.checkpoints.exceedsLimits(nearMarginFraction) }

func (c *checkpointer) exceedsLimits(marginFraction float64) bool {
	oldest, exists := c.byPin.Min()
	return exists && len(c.deferred) == 0 &&
		(c.exceedsFreeSpace(oldest) || c.exceedsBudget(c.uncapturedBytes+c.runningBytes, maxReplayFraction-marginFraction) ||
			c.exceedsBudget(c.appendedBytes-oldest.checkpoint.pin.appendedBytes, maxPinAgeFraction-marginFraction))
}

func (c *checkpointer) exceedsBudget(sizeBytes int64, fraction float64) bool {
	return float64(sizeBytes) > fraction*float64(c.getBudgetBytes())
}

func countReplayBytes(entries []raft.Entry) (sizeBytes int64) {
	for index := range entries {
		sizeBytes += int64(len(entries[index].Data)) + replayEntryOverheadBytes
	}
	return sizeBytes
}

func (c *checkpointer) addUncapturedBytes(replica *Replica, deltaBytes int64) {
	replica.checkpoint.uncapturedBytes += deltaBytes
	c.uncapturedBytes += deltaBytes
}

func (c *checkpointer) canStartCheckpoint() bool {
	return c.runningCount < maxRunningCheckpoints && !c.exceedsBudget(c.runningBytes, maxRunningFraction) && c.store.isRunning()
}

func (c *checkpointer) needsEarlyCheckpoints() bool {
	return c.exceedsBudget(c.uncapturedBytes, maxUncapturedFraction) && c.canStartCheckpoint()
}

// isDeferredAndDormant reports whether another request would be deferred at once.
func (c *checkpointer) isDeferredAndDormant(replica *Replica) bool {
	return !replica.isOpen && slices.Contains(c.deferred, replica)
}

// requestEarlyCheckpoints selects the oldest replicas among those with at least the mean size.
func (c *checkpointer) requestEarlyCheckpoints() {
	meanBytes, selectedBytes := c.uncapturedBytes/int64(c.byPin.Len()), int64(0)
	c.byPin.Ascend(func(replica *Replica) bool {
		if state := &replica.checkpoint; state.uncapturedBytes >= meanBytes && !state.isRunning && !c.isDeferredAndDormant(replica) {
			selectedBytes += state.uncapturedBytes
			c.requestCheckpoint(replica)
		}
		return !c.exceedsBudget(selectedBytes, earlyBatchFraction)
	})
}
