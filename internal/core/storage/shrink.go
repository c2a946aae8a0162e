package storage

import (
	"slices"

	"github.com/churnlog/churnlog/internal/core/storage/wal"
)

const (
	// The load is light after minLightIntervals maintenance intervals that each append at
	// most 1/lightRateDivisor of a file. The idle constants define an idle WAL likewise.
	minLightIntervals = 10
	lightRateDivisor  = 64
	minIdleIntervals  = 3
	idleRateDivisor   = 2048

	// maxPinIntervals is the age at which a pin moves under any load.
	maxPinIntervals = 60
	// idlePinIntervals is the age at which a pin of an idle WAL moves.
	idlePinIntervals = 5
	// One interval checkpoints at most 1/shrinkIntervals of the replicas, or
	// maxRunningCheckpoints if the WAL is idle.
	shrinkIntervals = 16
	// maxIntervalPinCount bounds the time for which one interval occupies the loop.
	maxIntervalPinCount = 1024

	// The appends that a pin retains may reach shrinkTargetFactor times the size of a
	// checkpoint of all replicas, so that checkpoints remain a fraction of the writes. An
	// idle WAL has bandwidth to spare, and retains only 1/idleTargetDivisor of that size.
	shrinkTargetFactor = 4
	idleTargetDivisor  = 16
	// A pin moves under any load once it retains maxCheckpointRounds checkpoints of all replicas, and more than a file.
	// Moving all pins writes only one, so checkpoints cannot cause each other without end.
	maxCheckpointRounds = 3
	// checkpointOverheadBytes approximates a checkpoint's records besides the machine state.
	checkpointOverheadBytes = 512
	// preallocatedFileCount counts the current and the next WAL file.
	preallocatedFileCount = 2
	// maxUncontendedFraction is the usage up to which the node's own writes explain an exhausted disk.
	maxUncontendedFraction = 0.99
)

// shrinkPolicy selects the pins that move in one maintenance interval.
type shrinkPolicy struct {
	minAgeIntervals int64
	// A pin moves if it retains more than targetBytes of appends, or precedes oversizedEnd.
	targetBytes  int64
	oversizedEnd wal.Position
	maxPinCount  int
}

// shrinkWAL runs once per maintenance interval. It makes the replay and the files
// proportional to the current state and write rate. The budget alone would let them grow
// with the node's age.
func (c *checkpointer) shrinkWAL() {
	c.finishInterval()
	if len(c.deferred) > 0 {
		c.store.log.RemoveSpareFile()
		return
	}
	checkpointBytes := c.stateBytes + checkpointOverheadBytes*int64(c.byPin.Len())
	policy := shrinkPolicy{
		minAgeIntervals: maxPinIntervals,
		targetBytes:     min(shrinkTargetFactor*checkpointBytes, c.store.config.WALFileBytes),
		maxPinCount:     c.getMaxPinCount(),
	}
	switch {
	// A full disk is idle because it refuses appends, and has no space for a next file.
	case c.idleIntervalCount >= minIdleIntervals && c.store.GetDiskLevel() == DiskNormal:
		policy = shrinkPolicy{
			minAgeIntervals: idlePinIntervals,
			targetBytes:     min(policy.targetBytes, checkpointBytes/idleTargetDivisor),
			oversizedEnd:    c.store.log.ShrinkFiles(),
			maxPinCount:     max(policy.maxPinCount, maxRunningCheckpoints),
		}
	case c.lightIntervalCount >= minLightIntervals:
		policy.minAgeIntervals = 0
		c.store.log.RemoveSpareFile()
	}
	c.movePins(policy)
}

func (c *checkpointer) getMaxPinCount() int {
	return min(c.byPin.Len()/shrinkIntervals+1, maxIntervalPinCount)
}

func (c *checkpointer) movePins(policy shrinkPolicy) {
	remainingCount := policy.maxPinCount
	c.byPin.Ascend(func(replica *Replica) bool {
		pin := replica.checkpoint.pin
		retainsTooMuch := c.appendedBytes-pin.appendedBytes > policy.targetBytes || pin.position < policy.oversizedEnd
		if !retainsTooMuch || c.intervalNumber-pin.intervalNumber < policy.minAgeIntervals {
			return false
		}
		c.requestCheckpoint(replica)
		remainingCount--
		return remainingCount > 0
	})
}

// limitWALToFreeSpace bounds both the retained appends and the spare files by the free space. A checkpoint
// needs space for its files, so the WAL has to shrink before the disk is full.
func (c *checkpointer) limitWALToFreeSpace() {
	usage, config, fullFiles := c.store.GetUsage(), &c.store.config, c.store.log.GetFullFiles()
	// A deferred checkpoint gets the preallocated space if it releases more than that.
	oldest, _ := c.byPin.Min()
	isBlockingRelease := slices.Contains(c.deferred, oldest) && oldest.isOpen &&
		max(c.countRetainedAppendBytes(oldest), fullFiles.SizeBytes) > preallocatedFileCount*config.WALFileBytes
	// So do paused catch-ups. While space stays free, no other program is taking it.
	isBlockingCatchUps := c.store.IsExhausted() && !c.store.HasRecentNoSpace() && usage.GetUsedFraction() < maxUncontendedFraction
	c.store.log.SetMinimalPreallocation(isBlockingRelease || isBlockingCatchUps)
	if usage.TotalBytes == 0 || usage.AvailableBytes >= config.WALBudgetBytes {
		return
	}
	c.store.log.LimitSpareFiles(int(usage.AvailableBytes / config.WALFileBytes))
	c.byPin.Ascend(func(replica *Replica) bool {
		pinsLargeFiles := replica.isOpen && replica.checkpoint.pin.position < fullFiles.End &&
			fullFiles.SizeBytes > max(usage.AvailableBytes, config.WALFileBytes)
		// Behind a replica that is deferred or not open, a checkpoint frees nothing.
		if !pinsLargeFiles && !c.exceedsFreeSpace(replica) || slices.Contains(c.deferred, replica) {
			return false
		}
		if !replica.checkpoint.isRunning {
			c.requestCheckpoint(replica)
		}
		return true
	})
}

// exceedsFreeSpace reports whether replica needs a checkpoint because it retains more appends than the disk
// has free space. That of a replica that is not open would copy its entries.
func (c *checkpointer) exceedsFreeSpace(replica *Replica) bool {
	usage, config := c.store.GetUsage(), &c.store.config
	return usage.TotalBytes > 0 && usage.AvailableBytes < config.WALBudgetBytes && replica.isOpen &&
		c.countRetainedAppendBytes(replica) > max(usage.AvailableBytes, config.WALFileBytes)
}

func (c *checkpointer) countRetainedAppendBytes(replica *Replica) int64 {
	return c.appendedBytes - replica.checkpoint.pin.appendedBytes
}

// releaseSupersededCheckpoints bounds the records of checkpoints in the WAL, which appendedBytes omits.
func (c *checkpointer) releaseSupersededCheckpoints() {
	limitBytes := max(maxCheckpointRounds*(c.recordBytes+checkpointOverheadBytes*int64(c.byPin.Len())), c.store.config.WALFileBytes)
	remainingCount := maxRunningCheckpoints
	c.byPin.Ascend(func(replica *Replica) bool {
		pin := replica.checkpoint.pin
		retainedBytes := int64(c.store.log.GetEnd()-pin.position) - (c.appendedBytes - pin.appendedBytes)
		// Behind a deferred checkpoint, another one would only take space.
		if retainedBytes <= limitBytes || slices.Contains(c.deferred, replica) {
			return false
		}
		if !replica.checkpoint.isRunning {
			c.requestCheckpoint(replica)
		}
		remainingCount--
		return remainingCount > 0
	})
}

func (c *checkpointer) finishInterval() {
	extendCount := func(intervalCount int, rateDivisor int64) int {
		if c.appendedBytes-c.intervalStartBytes > c.store.config.WALFileBytes/rateDivisor || len(c.deferred) > 0 {
			return 0
		}
		return intervalCount + 1
	}
	c.lightIntervalCount = extendCount(c.lightIntervalCount, lightRateDivisor)
	c.idleIntervalCount = extendCount(c.idleIntervalCount, idleRateDivisor)
	c.intervalNumber++
	c.intervalStartBytes = c.appendedBytes
}

func (c *checkpointer) setCheckpointSize(replica *Replica, stateBytes, recordBytes int64) {
	state := &replica.checkpoint
	c.stateBytes += stateBytes - state.stateBytes
	c.recordBytes += recordBytes - state.recordBytes
	state.stateBytes, state.recordBytes = stateBytes, recordBytes
}
