package replica

import (
	"slices"
	"sync/atomic"
)

// Watch follows the groups of confirmed reads, for a long poll.
type Watch struct {
	notify func()
	// replicas may list the watch in their watches.
	replicas          []*replica
	hasLostLeadership atomic.Bool
	// quorumDigest is set by WatchQuorum.
	quorumDigest uint64
}

// Watch calls notify whenever the group of a successful read applies an entry after
// Read.AppliedIndex or loses Read.Leader, and at once if that has happened already.
// notify must not block or call the Host. The caller must stop the Watch.
func (h *Host) Watch(reads []Read, notify func()) *Watch {
	watch := &Watch{notify: notify, replicas: make([]*replica, 0, len(reads))}
	hasChanged := false
	for index := range reads {
		read := &reads[index]
		if read.Err != nil {
			continue
		}
		r := h.replicas[read.GroupID]
		if r == nil || r.observed.leader != read.Leader {
			watch.hasLostLeadership.Store(true)
			hasChanged = true
			continue
		}
		r.watches = append(r.watches, watch)
		watch.replicas = append(watch.replicas, r)
		hasChanged = hasChanged || r.appliedIndex > read.AppliedIndex
	}
	if hasChanged {
		notify()
	}
	return watch
}

// WatchQuorum is Watch for one read, and also calls notify if the group's raft.Group.GetReadQuorumDigest, which it returns,
// changes. Until notify gets isLost, a read that IsProbed confirms all groups that are watched with the digest of its own.
func (h *Host) WatchQuorum(read Read, notify func(isLost bool)) (stop func(), quorumDigest uint64) {
	r := h.replicas[read.GroupID]
	if r != nil && r.observed.leader == read.Leader {
		quorumDigest = r.group.GetReadQuorumDigest()
	}
	if quorumDigest == 0 {
		notify(true)
		return func() {}, 0
	}
	watch := &Watch{replicas: []*replica{r}, quorumDigest: quorumDigest}
	watch.notify = func() { notify(watch.HasLostLeadership()) }
	if r.watches = append(r.watches, watch); r.appliedIndex > read.AppliedIndex {
		notify(false)
	}
	return watch.Stop, quorumDigest
}

func (r *replica) endOutdatedQuorumWatches() {
	var quorumDigest uint64
	for _, watch := range r.watches {
		if watch.quorumDigest == 0 {
			continue
		}
		if quorumDigest == 0 {
			quorumDigest = r.group.GetReadQuorumDigest()
		}
		if watch.quorumDigest != quorumDigest && !watch.hasLostLeadership.Swap(true) {
			watch.notify()
		}
	}
}

// Stop ends the notifications.
func (w *Watch) Stop() {
	for _, r := range w.replicas {
		if index := slices.Index(r.watches, w); index >= 0 {
			r.watches = slices.Delete(r.watches, index, index+1)
		}
	}
	w.replicas = nil
}

// HasLostLeadership reports whether this node has stopped leading one of the
// groups. It is safe for concurrent use.
func (w *Watch) HasLostLeadership() bool { return w.hasLostLeadership.Load() }

func (r *replica) notifyWatches() {
	for _, watch := range r.watches {
		watch.notify()
	}
}

func (r *replica) endWatches() {
	for _, watch := range r.watches {
		watch.hasLostLeadership.Store(true)
	}
	r.notifyWatches()
	r.watches = nil
}
