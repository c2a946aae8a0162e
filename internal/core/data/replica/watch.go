package replica

import (
	"slices"
	"sync/atomic"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/prefetch"
	"github.com/churnlog/churnlog/internal/core/raft"
)

// Watch follows the groups of confirmed reads, for a long poll.
type Watch struct {
	notify func()
	// lists may hold the watch.
	lists             []*watchList
	hasLostLeadership atomic.Bool
}

// QuorumListener receives the changes of one group; see Host.WatchQuorum. Its dynamic type is a pointer.
type QuorumListener interface {
	// HandleChange must not block or call the Host. No call follows one with isLost.
	HandleChange(isLost bool)
}

// watchList is what follows one replica.
type watchList struct {
	watches []*Watch
	// listeners were added at quorumDigest, which is the group's as of its last output.
	listeners    []QuorumListener
	quorumDigest uint64
}

// Watch calls notify whenever the group of a successful read applies an entry after
// Read.AppliedIndex or loses Read.Leader, and at once if that has happened already.
// notify must not block or call the Host. The caller must stop the Watch.
func (h *Host) Watch(reads []Read, notify func()) *Watch {
	watch := &Watch{notify: notify, lists: make([]*watchList, 0, len(reads))}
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
		r.watches.watches = append(r.watches.watches, watch)
		watch.lists = append(watch.lists, &r.watches)
		hasChanged = hasChanged || r.appliedIndex > read.AppliedIndex
	}
	if hasChanged {
		notify()
	}
	return watch
}

// WatchQuorum is Watch for one read, and also reports a change of the group's raft.Group.GetReadQuorumDigest, which it returns.
// Until listener gets isLost, a read that IsProbed confirms all groups that are watched with the digest of its own.
// The caller must call StopWatchingQuorum.
func (h *Host) WatchQuorum(read Read, listener QuorumListener) (quorumDigest uint64) {
	r := h.replicas[read.GroupID]
	if r != nil && r.observed.leader == read.Leader {
		quorumDigest = r.group.GetReadQuorumDigest()
	}
	if quorumDigest == 0 {
		listener.HandleChange(true)
		return 0
	}
	r.watches.setQuorumDigest(quorumDigest)
	if r.watches.listeners = append(r.watches.listeners, listener); r.appliedIndex > read.AppliedIndex {
		listener.HandleChange(false)
	}
	return quorumDigest
}

// StopWatchingQuorum ends the notifications of a WatchQuorum.
func (h *Host) StopWatchingQuorum(groupID identity.GroupID, listener QuorumListener) {
	if r := h.replicas[groupID]; r != nil {
		r.watches.listeners = removeElement(r.watches.listeners, listener)
	}
}

// Stop ends the notifications.
func (w *Watch) Stop() {
	for _, list := range w.lists {
		list.watches = removeElement(list.watches, w)
	}
	w.lists = nil
}

// HasLostLeadership reports whether this node has stopped leading one of the
// groups. It is safe for concurrent use.
func (w *Watch) HasLostLeadership() bool { return w.hasLostLeadership.Load() }

func removeElement[Element comparable](elements []Element, removed Element) []Element {
	if index := slices.Index(elements, removed); index >= 0 {
		return slices.Delete(elements, index, index+1)
	}
	return elements
}

// checkQuorum follows each output of group.
func (l *watchList) checkQuorum(group *raft.Group) {
	if len(l.listeners) > 0 {
		l.setQuorumDigest(group.GetReadQuorumDigest())
	}
}

// setQuorumDigest ends the listeners of another digest.
func (l *watchList) setQuorumDigest(quorumDigest uint64) {
	if quorumDigest == l.quorumDigest {
		return
	}
	for _, listener := range l.listeners {
		listener.HandleChange(true)
	}
	l.listeners, l.quorumDigest = nil, quorumDigest
}

func (l *watchList) prefetchListeners() {
	for _, listener := range l.listeners {
		prefetch.Interface(listener)
	}
}

// notifyAll reports applied entries.
func (l *watchList) notifyAll() {
	for _, watch := range l.watches {
		watch.notify()
	}
	for _, listener := range l.listeners {
		listener.HandleChange(false)
	}
}

// endAll reports the end of a leadership.
func (l *watchList) endAll() {
	for _, watch := range l.watches {
		watch.hasLostLeadership.Store(true)
		watch.notify()
	}
	l.watches = nil
	l.setQuorumDigest(0)
}
