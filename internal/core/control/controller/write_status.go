package controller

// WriteStatus counts the partitions of users' topics that take no appends. It omits those
// that are being created or deleted.
type WriteStatus struct {
	PartitionCount  int `cbor:"1,keyasint"`
	LeaderlessCount int `cbor:"2,keyasint"`
	// OutOfSpaceCount counts partitions whose leader refuses appends with replica.ErrDiskFull.
	OutOfSpaceCount int `cbor:"3,keyasint"`
	// BelowMinQuorumCount counts the other partitions that refuse acks=all because of TopicSettings.MinQuorumSize.
	BelowMinQuorumCount int `cbor:"4,keyasint,omitempty"`
}

// CountRefusals returns the number of partitions that refuse appends for any cause.
func (w *WriteStatus) CountRefusals() int {
	return w.LeaderlessCount + w.OutOfSpaceCount + w.BelowMinQuorumCount
}

func (w *WriteStatus) addPartition(hasLeader, isOutOfSpace, isBelowMinQuorum bool) {
	w.PartitionCount++
	switch {
	case !hasLeader:
		w.LeaderlessCount++
	case isOutOfSpace:
		w.OutOfSpaceCount++
	case isBelowMinQuorum:
		w.BelowMinQuorumCount++
	}
}
