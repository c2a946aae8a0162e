package telemetry

import (
	"maps"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/peer/transport"
)

// shareMethod carries history from the controller leader to another holder.
var shareMethod = transport.Method[shareRequest, History]{Name: "telemetry.share"}

type shareRequest struct {
	History History `cbor:"1,keyasint"`
	// IsComplete marks the leader's whole history, and asks for that of the recipient.
	IsComplete bool `cbor:"2,keyasint"`
}

// archive is this node's copy of the history. It is empty unless the node is a holder.
type archive struct {
	config Config
	// history lacks olderPoints, which precede all its points.
	history     History
	olderPoints pointBlocks
	compactedAt time.Time
	// observations is nil exactly if the node was no holder at the last tick.
	observations []observation
	// syncedBootIDs has, on the leader, the processes of other holders that have all its points.
	syncedBootIDs map[identity.NodeID]identity.BootID
}

func newArchive(config Config) *archive {
	a := &archive{config: config, syncedBootIDs: map[identity.NodeID]identity.BootID{}}
	shareMethod.Handle(config.Transport, a.handleShare)
	return a
}

// updateHistory adds what the collector has closed, and the events of the interval that has ended.
func (a *archive) updateHistory(ended slot, closed History) {
	holderIDs, isLeader := a.config.listHolderIDs(), a.config.isLeader()
	maps.DeleteFunc(a.syncedBootIDs, func(nodeID identity.NodeID, _ identity.BootID) bool {
		return !isLeader || !slices.Contains(holderIDs, nodeID)
	})
	if !slices.Contains(holderIDs, a.config.Agent.GetNodeID()) {
		a.history, a.olderPoints, a.observations = History{}, nil, nil
		return
	}
	switch observations, endMillis := observeNodes(a.config.Agent), ended.getEnd().UnixMilli(); {
	case a.observations == nil:
		a.observations, a.history.ObservedSinceUnixMillis = observations, endMillis
	case ended.getEnd().Sub(a.compactedAt) <= Interval: // after a pause, all peers are down until the node has redialed
		a.observations, closed.Events = observations, listEvents(a.observations, observations, endMillis)
	}
	a.history.addEvents(closed.Events)
	a.mergeHistory(closed)
	a.compactHistory(ended.getEnd())
	if isLeader {
		for _, nodeID := range holderIDs {
			a.shareHistory(nodeID, closed)
		}
	}
}

func (a *archive) getHistory() History {
	history := a.history
	history.Points = append(a.olderPoints.listPoints(), history.Points...)
	history.dropExpired(a.compactedAt)
	return history
}

func (a *archive) mergeHistory(other History) {
	if len(other.Points) > 0 && !a.olderPoints.isBefore(other.Points[0]) {
		a.history = a.getHistory()
		a.olderPoints = nil
	}
	a.history.merge(other)
}

// compactHistory drops what has expired, and packs all but the latest points.
func (a *archive) compactHistory(now time.Time) {
	a.compactedAt = now
	a.history.dropExpired(now)
	a.history.Points = a.olderPoints.packPoints(a.history.Points)
	a.olderPoints.dropExpired(now)
	a.history.Usage.compact(findSlot(now))
}

func (a *archive) shareHistory(nodeID identity.NodeID, added History) {
	bootID := a.config.Transport.GetBootID(nodeID)
	request := shareRequest{History: added}
	switch {
	case bootID == 0 || nodeID == a.config.Agent.GetNodeID():
		delete(a.syncedBootIDs, nodeID)
		return
	case a.syncedBootIDs[nodeID] != bootID:
		request = shareRequest{History: a.getHistory(), IsComplete: true}
	case len(added.Points)+len(added.Events)+len(added.Usage) == 0:
		return
	}
	a.syncedBootIDs[nodeID] = bootID
	shareMethod.Call(a.config.Transport, nodeID, request, callTimeout, func(response History, err error) {
		if err != nil {
			delete(a.syncedBootIDs, nodeID)
			return
		}
		a.mergeHistory(response)
	})
}

func (a *archive) handleShare(_ identity.NodeID, request shareRequest, respond func(History, error)) {
	switch {
	case a.observations == nil:
		respond(History{}, errcode.ErrUnavailable)
		return
	case request.IsComplete:
		respond(a.getHistory(), nil)
	default:
		respond(History{}, nil)
	}
	a.mergeHistory(request.History)
	a.history.addEvents(request.History.Events) // this node may become the leader, and must show what its predecessor has shown
}
