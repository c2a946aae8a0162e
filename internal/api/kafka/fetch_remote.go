package kafka

import "slices"

// A partition whose remote segment is being loaded counts as one without new records. It delays no
// other partition, and the end of the load wakes the long poll. The load outlasts the request.

func (f *fetch) watchLoads() {
	if !f.hasMiss {
		return
	}
	for index := range f.partitions {
		if fetched := &f.partitions[index]; fetched.miss != nil && fetched.miss != fetched.watchedMiss {
			fetched.watchedMiss = fetched.miss
			fetched.miss.Notify(f.connection.writer.Wake)
		}
	}
}

func (f *fetch) hasFinishedLoad() bool {
	return f.hasMiss && slices.ContainsFunc(f.partitions, func(fetched fetchedPartition) bool { return fetched.miss != nil && fetched.miss.IsFinished() })
}

// hasForwardedMiss reports whether this node's replica loads records for a partition that another node
// leads. After a wait, such a partition returns none; see buildQuery.
func (f *fetch) hasForwardedMiss() bool {
	return f.hasMiss && slices.ContainsFunc(f.unconfirmedIndexes, func(index int) bool { return f.partitions[index].miss != nil })
}
