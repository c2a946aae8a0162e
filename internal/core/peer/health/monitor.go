package health

import (
	"maps"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
)

const (
	// diskStallTimeout is how long a disk may make no progress before it counts as stalled.
	diskStallTimeout = 2 * time.Second
	// A link flaps after minFlapCount reconnections, each within maxFlapInterval of the last.
	minFlapCount    = 3
	maxFlapInterval = 15 * time.Second
)

type reconnections struct {
	count  int
	lastAt time.Time
}

// DiskSample describes the local disk at the end of a window.
type DiskSample struct {
	// SyncCount and SyncDuration are totals since the start of the process.
	SyncCount    int64
	SyncDuration time.Duration
	// StallTime is how long the pending writes have made no progress.
	StallTime time.Duration
	// IsFaulty means that damaged files cannot be overwritten.
	IsFaulty bool
}

// Sensors read the other parts of a node. NewMonitor sets ones that observe nothing.
type Sensors struct {
	// GetReceivedBytes returns the total of the current link to a peer, with incomplete frames.
	GetReceivedBytes func(identity.NodeID) int64
	// ListSilentSources returns Observation.SilentSourceIDs.
	ListSilentSources func() []identity.NodeID
	SampleClients     func() ClientSample
}

// Monitor measures the links and the disk of one node, and holds the latest Verdicts. None of
// its measurements includes the time for which a request waits, so backpressure and throttling
// never make a node unhealthy.
type Monitor struct {
	Sensors Sensors

	startedAt     time.Time
	links         map[identity.NodeID]*link         // exactly the links that are up
	reconnections map[identity.NodeID]reconnections // for maxFlapInterval
	losses        leadershipLosses
	clients       clientPath

	// The results of the last window.
	roundTripTime, syncTime time.Duration
	disk                    DiskSample
	// hasRecentDiskFault holds for recoveryTime after lastDiskFaultAt.
	hasRecentDiskFault bool
	lastDiskFaultAt    time.Time

	// These derive from the Verdicts.
	losingIDs  []identity.NodeID
	states     map[identity.NodeID]State
	localState State
	witnessIDs []identity.NodeID
}

// NewMonitor returns a Monitor for which every node is Healthy.
func NewMonitor(now time.Time) *Monitor {
	// An uptime of 0 would mark an Echo as absent.
	return &Monitor{
		startedAt: now.Add(-time.Nanosecond), links: map[identity.NodeID]*link{}, reconnections: map[identity.NodeID]reconnections{},
		Sensors: Sensors{
			GetReceivedBytes:  func(identity.NodeID) int64 { return 0 },
			ListSilentSources: func() []identity.NodeID { return nil },
			SampleClients:     func() ClientSample { return ClientSample{} },
		},
	}
}

// OpenLink starts to measure a new connection to a peer.
func (m *Monitor) OpenLink(peerID identity.NodeID, now time.Time) {
	m.links[peerID] = &link{openedAt: now.Sub(m.startedAt), windowStart: now.Sub(m.startedAt)}
}

// CloseLink reverts OpenLink.
func (m *Monitor) CloseLink(peerID identity.NodeID) { delete(m.links, peerID) }

// RecordReconnection notes that a link which was in use has returned, although neither end has restarted.
func (m *Monitor) RecordReconnection(peerID identity.NodeID, now time.Time) {
	m.reconnections[peerID] = reconnections{count: m.reconnections[peerID].count + 1, lastAt: now}
	m.updateLossBackoff(now)
}

// BuildEcho returns the Echo for a heartbeat to a peer.
func (m *Monitor) BuildEcho(peerID identity.NodeID, now time.Time) Echo {
	l := m.links[peerID]
	if l == nil {
		l = &link{}
	}
	return l.buildEcho(now.Sub(m.startedAt))
}

// RecordEcho takes the Echo of a heartbeat from a peer.
func (m *Monitor) RecordEcho(peerID identity.NodeID, echo Echo, now time.Time) {
	if l := m.links[peerID]; l != nil {
		l.recordEcho(echo, now.Sub(m.startedAt))
	}
}

// GetRoundTripTime returns the latest round trip to a peer, or 0 while its link is down.
func (m *Monitor) GetRoundTripTime(peerID identity.NodeID, now time.Time) time.Duration {
	if l := m.links[peerID]; l != nil {
		return l.getRoundTripTime(now.Sub(m.startedAt))
	}
	return 0
}

// FinishWindow ends the period over which latencies are averaged. It is called once a second.
func (m *Monitor) FinishWindow(disk DiskSample, now time.Time) {
	maps.DeleteFunc(m.reconnections, func(_ identity.NodeID, r reconnections) bool { return now.Sub(r.lastAt) > maxFlapInterval })
	m.updateLossBackoff(now)
	m.reviewBacklogs(now)
	m.clients.addSample(m.Sensors.SampleClients(), now)
	var means []time.Duration
	for _, l := range m.links {
		if mean := l.finishWindow(); mean > 0 {
			means = append(means, mean)
		}
	}
	if m.roundTripTime = 0; len(means) > 1 {
		m.roundTripTime = slices.Min(means)
	}
	m.syncTime = disk.StallTime
	if syncCount := disk.SyncCount - m.disk.SyncCount; syncCount > 0 {
		m.syncTime = max(disk.StallTime, (disk.SyncDuration-m.disk.SyncDuration)/time.Duration(syncCount), time.Nanosecond)
	}
	m.disk = disk
	if m.GetDiskState() != Healthy {
		m.lastDiskFaultAt = now
	}
	m.hasRecentDiskFault = now.Sub(m.lastDiskFaultAt) < recoveryTime
}

// GetDiskState returns Observation.DiskState.
func (m *Monitor) GetDiskState() State {
	switch {
	case m.disk.StallTime > diskStallTimeout:
		return DiskStalled
	case m.disk.IsFaulty:
		return DiskFaulty
	default:
		return Healthy
	}
}

// HasRecentDiskFault reports whether the disk was stalled or faulty within the last 10 s.
func (m *Monitor) HasRecentDiskFault() bool { return m.hasRecentDiskFault }

// BuildObservation describes the links to peerIDs and to the witnesses, and any other that is
// delayed. The caller keeps those links open. It skips localID.
func (m *Monitor) BuildObservation(localID identity.NodeID, peerIDs []identity.NodeID, now time.Time) Observation {
	observation := Observation{RoundTripTime: m.roundTripTime, SyncTime: m.syncTime, DiskState: m.GetDiskState(), IsFlapping: m.isFlapping(peerIDs)}
	observation.SilentSourceIDs, observation.IsLosingResponses = m.Sensors.ListSilentSources(), m.clients.isLosing
	observation.HasStalledClients = m.clients.isStalled
	for peerID := range m.links {
		if m.isDelayed(peerID, now) {
			observation.DelayedIDs = append(observation.DelayedIDs, peerID)
		}
		if m.isBottleneck(peerID) {
			observation.BottleneckIDs = append(observation.BottleneckIDs, peerID)
		}
	}
	slices.Sort(observation.DelayedIDs)
	slices.Sort(observation.BottleneckIDs)
	observedIDs := slices.Concat(peerIDs, m.witnessIDs)
	slices.Sort(observedIDs)
	for _, peerID := range slices.Compact(observedIDs) {
		switch l := m.links[peerID]; {
		case peerID == localID, m.isDelayed(peerID, now):
		case l == nil || !l.isMeasured:
			observation.UnreachableIDs = append(observation.UnreachableIDs, peerID)
		default:
			observation.WorkingIDs = append(observation.WorkingIDs, peerID)
		}
	}
	if m.localState == Disconnected {
		for _, peerID := range slices.Sorted(maps.Keys(m.links)) {
			if m.links[peerID].isMeasured && !m.isDelayed(peerID, now) && !slices.Contains(observation.WorkingIDs, peerID) {
				observation.OtherWorkingIDs = append(observation.OtherWorkingIDs, peerID)
			}
		}
	}
	return observation
}

// isFlapping reports whether the links to a majority of peerIDs, which includes the local node, flap,
// or fewer links have repeatedly ended its leaderships.
func (m *Monitor) isFlapping(peerIDs []identity.NodeID) bool {
	flappingCount := 0
	for _, peerID := range peerIDs {
		if m.reconnections[peerID].count >= minFlapCount {
			flappingCount++
		}
	}
	return 2*flappingCount > len(peerIDs) || m.losses.isBackingOff
}

func (m *Monitor) isDelayed(peerID identity.NodeID, now time.Time) bool {
	return m.GetRoundTripTime(peerID, now) >= MaxRoundTripTime
}

// SetVerdicts replaces all Verdicts. It returns the nodes to which they require a link from localID.
func (m *Monitor) SetVerdicts(localID identity.NodeID, verdicts []Verdict) []identity.NodeID {
	m.states, m.witnessIDs, m.losingIDs = make(map[identity.NodeID]State, len(verdicts)), nil, nil
	for _, verdict := range verdicts {
		if m.states[verdict.NodeID] = verdict.State; verdict.LosesResponses {
			m.losingIDs = append(m.losingIDs, verdict.NodeID)
		}
		if verdict.NodeID == localID {
			m.witnessIDs = append(m.witnessIDs, verdict.WitnessIDs...)
		} else if slices.Contains(verdict.WitnessIDs, localID) {
			m.witnessIDs = append(m.witnessIDs, verdict.NodeID)
		}
	}
	m.localState = m.states[localID]
	return m.witnessIDs
}

// ListNodesThatLoseResponses returns those that clients cannot use, according to the Verdicts. The caller must not modify it.
func (m *Monitor) ListNodesThatLoseResponses() []identity.NodeID { return m.losingIDs }

// GetState returns the State of a node according to the Verdicts.
func (m *Monitor) GetState(nodeID identity.NodeID) State { return m.states[nodeID] }

// GetLocalState is GetState for this node. A fault of its disk and repeated losses of leadership
// count at once, without a controller.
func (m *Monitor) GetLocalState() State {
	if m.hasRecentDiskFault {
		return max(m.localState, DiskFaulty)
	}
	if m.losses.isBackingOff {
		return max(m.localState, Flapping)
	}
	return m.localState
}

// GetPeerState is GetState for another node. A delayed link to it counts at once, without a
// controller, unless the Verdicts name this node as the cause.
func (m *Monitor) GetPeerState(peerID identity.NodeID, now time.Time) State {
	if m.isDelayed(peerID, now) && !m.localState.HasFailedNetwork() {
		return Delayed
	}
	return m.states[peerID]
}
