package cluster

import (
	"fmt"

	"github.com/gammazero/deque"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

// The retained deltas have as many rows as the view, and at least minHistoryRows. A peer
// that is further behind receives the whole view.
const minHistoryRows = 128

// deltaHistory holds consecutive deltas, the last of which leads to the current view.
// Each is encoded once, however many watchers receive it.
type deltaHistory struct {
	deltas   deque.Deque[encodedDelta]
	rowCount int
}

type encodedDelta struct {
	encoded  []byte
	rowCount int
}

// append keeps the newest delta whatever its size, since it is never larger than a view.
func (h *deltaHistory) append(delta *metadata.Delta, viewRowCount int) {
	maxRowCount := max(viewRowCount, minHistoryRows)
	h.deltas.PushBack(encodedDelta{codec.Marshal(delta), delta.CountRows()})
	h.rowCount += delta.CountRows()
	for h.rowCount > maxRowCount && h.deltas.Len() > 1 {
		h.rowCount -= h.deltas.PopFront().rowCount
	}
}

func countRows(view *metadata.View) int { return view.CountNodes() + view.CountGroups() }

// listNewest returns the last count deltas, or nil if fewer are retained.
func (h *deltaHistory) listNewest(count uint64) [][]byte {
	if count > uint64(h.deltas.Len()) {
		return nil
	}
	deltas := make([][]byte, count)
	for index := range deltas {
		deltas[index] = h.deltas.At(h.deltas.Len() - len(deltas) + index).encoded
	}
	return deltas
}

// viewUpdate advances its recipient's view. At most one field is set.
type viewUpdate struct {
	EncodedDeltas [][]byte `cbor:"1,keyasint,omitempty"`
	EncodedView   []byte   `cbor:"2,keyasint,omitempty"`
}

// advanceView is the only function that replaces the view. It ignores one that is
// not newer, such as that of a controller replica that replays its log. delta leads
// to view and may be nil.
func (a *Agent) advanceView(view *metadata.View, delta *metadata.Delta) {
	previousVersion := a.getViewVersion()
	if a.isStopped || view.Version <= previousVersion {
		return
	}
	if delta != nil && view.Version == previousVersion+1 {
		a.views.history.append(delta, countRows(view))
	} else {
		a.views.history, delta = deltaHistory{}, nil
	}
	if !a.publishView(view) {
		return
	}
	if view.IsNodeExcluded(a.GetNodeID()) {
		a.retire()
		return
	}
	a.joinLog.RecordView(view, a.soft.isLive, a.now()) // before the presence of a retired node is dropped
	a.soft.dropRetired(view, delta)
	a.reconciler.handleViewChange(delta)
	a.sealDeletingTopics(delta)
	a.viewWaiters.answerAll()
	a.watchServer.scheduleFlush()
	a.watcher.step.Schedule()
	if delta == nil || len(delta.Nodes) > 0 || len(delta.DeletedNodes) > 0 {
		a.config.Transport.RefreshPeers()
	}
	if a.controller != nil {
		a.controller.HandleViewChange(view, delta)
	}
}

// sealDeletingTopics spares a deletion the wait for the leaders' periodic check, which
// remains the fallback if delta is nil.
func (a *Agent) sealDeletingTopics(delta *metadata.Delta) {
	if delta == nil {
		return
	}
	for _, topic := range delta.Topics {
		if topic.IsDeleting {
			a.config.Host.ProposePlannedCommands(topic.Groups)
		}
	}
}

// publishView makes view the current one and reports true, or stops a node that does not
// support its cluster version or that it supersedes.
func (a *Agent) publishView(view *metadata.View) bool {
	if err := a.config.Versions.Check(view.ClusterVersion); err != nil {
		a.fail(fmt.Errorf("run release %s: %w", version.GetRelease(), err))
		return false
	}
	if a.guard.HandleView(view); a.isStopped {
		return false
	}
	a.config.Transport.SetMinVersion(view.ClusterVersion)
	a.viewPublishedAt = a.now()
	a.crashCheck.recordChange()
	if previous := a.view.Swap(view); previous == nil || previous.Settings != view.Settings {
		a.config.OnSettings(view.Settings)
	}
	a.config.OnView(view)
	a.replaceObsoleteSoleCommit()
	return true
}
