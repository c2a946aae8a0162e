package health_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/peer/health"
)

const localID nodeID = 1

var startTime = time.Unix(1e9, 0)

// measureLink opens a link to a peer whose clock is a year ahead, and that holds the Echo for 150 ms.
func measureLink(local *health.Monitor, peerID nodeID, roundTripTime time.Duration) {
	const holdTime = 150 * time.Millisecond
	peerTime := startTime.AddDate(1, 0, 0)
	peer := health.NewMonitor(peerTime.Add(-time.Hour))
	peer.OpenLink(localID, peerTime)
	local.OpenLink(peerID, startTime)
	peer.RecordEcho(localID, local.BuildEcho(peerID, startTime), peerTime)
	local.RecordEcho(peerID, peer.BuildEcho(localID, peerTime.Add(holdTime)), startTime.Add(roundTripTime+holdTime))
}

func TestObservationClassifiesLinks(t *testing.T) {
	m := health.NewMonitor(startTime)
	measureLink(m, 2, 30*time.Millisecond)
	measureLink(m, 3, 4*time.Second)
	measureLink(m, 4, 80*time.Millisecond) // shares no group
	m.OpenLink(5, startTime)               // never answers
	m.OpenLink(6, startTime)
	m.RecordEcho(6, health.Echo{}, startTime) // an earlier release
	measureLink(m, 7, time.Millisecond)
	m.CloseLink(7)
	m.SetVerdicts(localID, []health.Verdict{{NodeID: 8, WitnessIDs: []nodeID{localID}}, {NodeID: 9, WitnessIDs: []nodeID{2}}})

	now := startTime.Add(5 * time.Second)
	m.FinishWindow(health.DiskSample{SyncCount: 10, SyncDuration: time.Second}, now)
	expected := health.Observation{
		WorkingIDs: []nodeID{2, 6}, DelayedIDs: []nodeID{3, 5}, UnreachableIDs: []nodeID{7, 8},
		RoundTripTime: 30 * time.Millisecond, SyncTime: 100 * time.Millisecond,
	}
	require.Equal(t, expected, m.BuildObservation(localID, []nodeID{localID, 2, 3, 5, 6, 7}, now))
}

func TestDelayedLinkCountsAgainstThePeerUnlessTheLocalNodeIsTheCause(t *testing.T) {
	m := health.NewMonitor(startTime)
	measureLink(m, 2, 4*time.Second)
	require.Equal(t, health.Delayed, m.GetPeerState(2, startTime))
	m.SetVerdicts(localID, []health.Verdict{{NodeID: localID, State: health.Delayed}})
	require.Equal(t, health.Healthy, m.GetPeerState(2, startTime))
	require.Equal(t, health.Delayed, m.GetLocalState())
}

func TestDiskStallDegradesTheLocalNodeForTenSecondsWithoutVerdicts(t *testing.T) {
	m := health.NewMonitor(startTime)
	m.FinishWindow(health.DiskSample{StallTime: 3 * time.Second}, startTime)
	require.Equal(t, health.DiskStalled, m.GetDiskState())
	m.FinishWindow(health.DiskSample{}, startTime.Add(9*time.Second))
	require.True(t, m.GetLocalState().IsDegraded())
	m.FinishWindow(health.DiskSample{}, startTime.Add(10*time.Second))
	require.Equal(t, health.Healthy, m.GetLocalState())
}

func TestNoiseInLatenciesIsNoChange(t *testing.T) {
	previous := &health.Observation{RoundTripTime: time.Millisecond, SyncTime: 2 * time.Millisecond}
	require.False(t, (&health.Observation{RoundTripTime: 4 * time.Millisecond, SyncTime: 20 * time.Millisecond}).DiffersFrom(previous))
	require.True(t, (&health.Observation{RoundTripTime: 22 * time.Millisecond}).DiffersFrom(previous))
}
