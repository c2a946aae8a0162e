package storage

const (
	// The WAL is idle after minIdleIntervals maintenance intervals that each append
	// less than 1/idleRateDivisor of a file.
	minIdleIntervals = 10
	idleRateDivisor  = 64
	// maxPinIntervals is the age at which a pin moves although the WAL is not idle.
	maxPinIntervals = 60
	// One interval checkpoints at most 1/shrinkIntervals of the replicas.
	shrinkIntervals = 16

	// The WAL shrinks to shrinkTargetFactor times the size of a checkpoint of all
	// replicas, so that checkpoints remain a fraction of what it writes.
	shrinkTargetFactor = 4
	// checkpointOverheadBytes approximates a checkpoint's records besides the machine state.
	checkpointOverheadBytes = 512
)

// shrinkWAL runs once per maintenance interval. It makes the replay proportional to the
// current state and write rate. The budget alone would let it grow with the node's age.
func (c *checkpointer) shrinkWAL() {
	isIdle := c.finishInterval()
	if isIdle {
		c.store.log.RemoveSpareFile()
	}
	if len(c.deferred) > 0 {
		return
	}
	checkpointBytes := c.stateBytes + checkpointOverheadBytes*int64(c.byPin.Len())
	targetBytes := min(shrinkTargetFactor*checkpointBytes, c.store.config.WALFileBytes)
	remainingCount := c.byPin.Len()/shrinkIntervals + 1
	c.byPin.Ascend(func(replica *Replica) bool {
		pin := replica.checkpoint.pin
		isOld := c.intervalNumber-pin.intervalNumber >= maxPinIntervals
		if (!isIdle && !isOld) || c.appendedBytes-pin.appendedBytes <= targetBytes {
			return false
		}
		c.requestCheckpoint(replica)
		remainingCount--
		return remainingCount > 0
	})
}

func (c *checkpointer) finishInterval() (isIdle bool) {
	c.intervalNumber++
	c.idleIntervalCount++
	if c.appendedBytes-c.intervalStartBytes > c.store.config.WALFileBytes/idleRateDivisor || len(c.deferred) > 0 {
		c.idleIntervalCount = 0
	}
	c.intervalStartBytes = c.appendedBytes
	return c.idleIntervalCount >= minIdleIntervals
}

func (c *checkpointer) setStateBytes(replica *Replica, sizeBytes int64) {
	c.stateBytes += sizeBytes - replica.checkpoint.stateBytes
	replica.checkpoint.stateBytes = sizeBytes
}
