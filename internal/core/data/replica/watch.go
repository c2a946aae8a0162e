package replica

import (
	"slices"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/prefetch"
)

// QuorumListener receives the changes of one group; see Host.WatchQuorum. Its dynamic type is a pointer.
type QuorumListener interface {
	// HandleChange must not block or call the Host. No call follows one with isLost.
	HandleChange(isLost bool)
}

// listenerList has the QuorumListeners of one replica.
type listenerList struct {
	listeners []QuorumListener
	// quorumDigest is the group's as of its last output.
	quorumDigest uint64
}

// WatchQuorum is Watch for one read, and also reports a change of the group's raft.Group.GetReadQuorumDigest, which it returns.
// Until listener gets isLost, a read that IsProbed confirms all groups that are watched with the digest of its own.
// The caller must call StopWatchingQuorum.
func (h *Host) WatchQuorum(read Read, listener QuorumListener) (quorumDigest uint64) {
	r := h.replicas[read.GroupID]
	if r != nil && r.observed.leader == read.Leader {
		quorumDigest = r.watches.quorumDigest
	}
	if quorumDigest == 0 {
		listener.HandleChange(true)
		return 0
	}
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

func removeElement[Element comparable](elements []Element, removed Element) []Element {
	if index := slices.Index(elements, removed); index >= 0 {
		return slices.Delete(elements, index, index+1)
	}
	return elements
}

// setQuorumDigest ends the listeners of another digest.
func (l *listenerList) setQuorumDigest(quorumDigest uint64) {
	if quorumDigest == l.quorumDigest {
		return
	}
	for _, listener := range l.listeners {
		listener.HandleChange(true)
	}
	l.listeners, l.quorumDigest = nil, quorumDigest
}

func (l *listenerList) prefetchListeners() {
	for _, listener := range l.listeners {
		prefetch.Interface(listener)
	}
}

// notifyAll reports applied entries.
func (l *listenerList) notifyAll() {
	for _, listener := range l.listeners {
		listener.HandleChange(false)
	}
}
