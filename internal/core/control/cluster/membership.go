package cluster

import (
	"sync/atomic"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

// membership is what a node knows about itself and its cluster. All other parts of an Agent read it.
type membership struct {
	loop sched.Queue

	// The loop writes these five, and any goroutine reads them.
	nodeID         atomic.Uint64
	view           atomic.Pointer[metadata.View]
	isReady        atomic.Bool
	isRetired      atomic.Bool
	hasFinalNodeID atomic.Bool

	isStopped bool
	timers    []sched.Timer
}

// GetNodeID returns 0 until the node is a member. It is safe for concurrent use.
func (m *membership) GetNodeID() identity.NodeID { return identity.NodeID(m.nodeID.Load()) }

// GetView returns the newest known metadata, or nil until the node is a member and
// has received some. It is safe for concurrent use.
func (m *membership) GetView() *metadata.View { return m.view.Load() }

// IsReady reports whether the node is a current member that hosts its replicas.
// It is safe for concurrent use.
func (m *membership) IsReady() bool { return m.isReady.Load() }

// HasFinalNodeID reports whether the data directory has a NodeID that the controller has
// confirmed. Until then the node hosts no partition, and would join again after a removal.
// It is safe for concurrent use.
func (m *membership) HasFinalNodeID() bool { return m.hasFinalNodeID.Load() }

// IsRetired reports whether the node has learned of its retirement. It is safe for concurrent use.
func (m *membership) IsRetired() bool { return m.isRetired.Load() }

func (m *membership) getViewVersion() uint64 {
	if view := m.GetView(); view != nil {
		return view.Version
	}
	return 0
}

func (m *membership) isNodeExcluded(nodeID identity.NodeID) bool {
	view := m.GetView()
	return view != nil && view.IsNodeExcluded(nodeID)
}

func (m *membership) isNodeRetired(nodeID identity.NodeID) bool {
	view := m.GetView()
	return view != nil && view.IsNodeRetirementFinal(nodeID)
}

func (m *membership) isControllerVoter() bool {
	view := m.GetView()
	return view != nil && newRanking(view).isVoter(m.GetNodeID())
}

func (m *membership) checkRunning() error {
	if m.isStopped {
		return errStopped
	}
	return nil
}

// newTrigger returns a Trigger that ends when the Agent stops.
func (m *membership) newTrigger(task func()) *sched.Trigger {
	trigger := sched.NewTrigger(m.loop, task)
	m.addTimer(trigger)
	return trigger
}

// addTimer makes timer end when the Agent stops.
func (m *membership) addTimer(timer sched.Timer) { m.timers = append(m.timers, timer) }

func (m *membership) now() time.Time { return m.loop.Now() }
