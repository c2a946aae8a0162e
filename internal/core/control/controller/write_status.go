package controller

// WriteStatus counts the partitions of users' topics that take no appends. It omits topics
// that are being deleted.
type WriteStatus struct {
	PartitionCount  int `cbor:"1,keyasint"`
	LeaderlessCount int `cbor:"2,keyasint"`
	// OutOfSpaceCount counts partitions whose leader refuses appends with replica.ErrDiskFull.
	OutOfSpaceCount int `cbor:"3,keyasint"`
}

func (w *WriteStatus) addPartition(hasLeader, isOutOfSpace bool) {
	w.PartitionCount++
	if !hasLeader {
		w.LeaderlessCount++
	} else if isOutOfSpace {
		w.OutOfSpaceCount++
	}
}
