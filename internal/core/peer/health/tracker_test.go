package health_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/peer/health"
)

type (
	nodeID = identity.NodeID
	states = map[nodeID]health.State
)

// model feeds a Tracker with the Observations of a network whose nodes have the IDs 1 and up.
type model struct {
	*health.Tracker
	now       time.Time
	nodeCount nodeID
	downtimes map[nodeID]time.Duration
	// These are applied to both orders of a pair.
	sharesGroup, isCut, isDelayed func(left, right nodeID) bool
	editObservation               func(nodeID, *health.Observation)
	// isSilent, if set, selects the running nodes whose Observations do not arrive.
	isSilent    func(nodeID) bool
	changeCount int
}

func matchNoPair(_, _ nodeID) bool { return false }

func newModel(nodeCount nodeID) *model {
	now := time.Unix(1e9, 0)
	return &model{
		Tracker: health.NewTracker(nil, time.Minute, now), now: now, nodeCount: nodeCount, downtimes: map[nodeID]time.Duration{},
		sharesGroup: func(_, _ nodeID) bool { return true }, isCut: matchNoPair, isDelayed: matchNoPair,
		editObservation: func(nodeID, *health.Observation) {},
	}
}

func (m *model) buildObservation(id nodeID) (observation health.Observation) {
	witnessIDs := health.NewMonitor(m.now).SetVerdicts(id, m.ListVerdicts())
	for peerID := nodeID(1); peerID <= m.nodeCount; peerID++ {
		_, isDown := m.downtimes[peerID]
		switch {
		case peerID == id || !m.sharesGroup(id, peerID) && !m.sharesGroup(peerID, id) && !slices.Contains(witnessIDs, peerID):
		case isDown || m.isCut(id, peerID) || m.isCut(peerID, id):
			observation.UnreachableIDs = append(observation.UnreachableIDs, peerID)
		case m.isDelayed(id, peerID) || m.isDelayed(peerID, id):
			observation.DelayedIDs = append(observation.DelayedIDs, peerID)
		default:
			observation.WorkingIDs = append(observation.WorkingIDs, peerID)
		}
	}
	observation.RoundTripTime, observation.SyncTime = time.Millisecond, time.Millisecond
	m.editObservation(id, &observation)
	return observation
}

// runSeconds returns the nodes that are not Healthy afterward.
func (m *model) runSeconds(secondCount int) states {
	for range secondCount {
		m.now = m.now.Add(time.Second)
		var members []health.Member
		for id := nodeID(1); id <= m.nodeCount; id++ {
			if _, isDown := m.downtimes[id]; isDown {
				m.downtimes[id] += time.Second
			} else if m.isSilent == nil || !m.isSilent(id) {
				m.RecordObservation(id, m.buildObservation(id), m.now)
			}
			members = append(members, health.Member{ID: id, Downtime: m.downtimes[id]})
		}
		if m.UpdateStates(members, m.now) {
			m.changeCount++
		}
	}
	unhealthy := states{}
	for _, verdict := range m.ListVerdicts() {
		if verdict.State != health.Healthy {
			unhealthy[verdict.NodeID] = verdict.State
		}
	}
	return unhealthy
}

func (m *model) setRoundTripTimes(times map[nodeID]time.Duration) {
	m.editObservation = func(id nodeID, observation *health.Observation) { observation.RoundTripTime += times[id] }
}

func TestFaultyLinksAreAttributed(t *testing.T) {
	const disconnected = health.Disconnected
	for _, test := range []struct {
		name      string
		nodeCount nodeID
		isCut     func(left, right nodeID) bool
		expected  states
	}{
		{"one peer remains", 9, func(left, right nodeID) bool { return left == 5 && right != 1 }, states{5: disconnected}},
		{"one of three peers remains", 4, func(left, right nodeID) bool { return left == 4 && right != 1 }, states{4: disconnected}},
		{"two peers are missing", 9, func(left, right nodeID) bool { return left == 5 && right < 3 }, states{5: disconnected}},
		{
			"three nodes reach each other and one more", 9, func(left, right nodeID) bool { return left > 6 && right < 6 },
			states{7: disconnected, 8: disconnected, 9: disconnected},
		},
		{"single link", 3, func(left, right nodeID) bool { return left == 1 && right == 3 }, states{1: health.LinkFaulty, 3: health.LinkFaulty}},
		{"most links", 9, func(left, right nodeID) bool { return left > 1 && right > 1 }, states{}},
	} {
		t.Run(test.name, func(t *testing.T) {
			m := newModel(test.nodeCount)
			m.isCut = test.isCut
			require.Empty(t, m.runSeconds(3))
			require.Equal(t, test.expected, m.runSeconds(10))
			expectedChangeCount := m.changeCount
			m.runSeconds(60)
			require.Equal(t, expectedChangeCount, m.changeCount)
		})
	}
}

func TestDelayOfOneNodeFailsItAndDelayOfAllFailsNone(t *testing.T) {
	m := newModel(5)
	m.isDelayed = func(left, _ nodeID) bool { return left == 2 }
	require.Equal(t, states{2: health.Delayed}, m.runSeconds(4))
	require.Equal(t, []nodeID{1, 3, 4, 5}, m.GetAssessment(2).FaultyPeerIDs)
	m.isDelayed = func(_, _ nodeID) bool { return true }
	require.Empty(t, m.runSeconds(10))
}

func TestNodesThatAreDownAccuseNobody(t *testing.T) {
	m := newModel(5)
	m.downtimes[1], m.downtimes[2] = 0, 0
	require.Equal(t, states{1: health.Unverified, 2: health.Unverified}, m.runSeconds(30))
	clear(m.downtimes)
	require.Empty(t, m.runSeconds(1))
}

func TestLaterObservationOfALinkOverridesTheEarlier(t *testing.T) {
	m := newModel(5)
	members := []health.Member{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}, {ID: 5}}
	for _, id := range []nodeID{2, 3} {
		m.RecordObservation(id, health.Observation{UnreachableIDs: []nodeID{1}}, m.now)
	}
	m.RecordObservation(1, health.Observation{WorkingIDs: []nodeID{2, 3}}, m.now.Add(time.Second))
	for second := range 20 {
		require.False(t, m.UpdateStates(members, m.now.Add(time.Duration(second)*time.Second)))
	}
}

func TestRecoveryNeedsTenSecondsWithoutEvidenceAndAddsNoDowntime(t *testing.T) {
	m := newModel(5)
	isCut := func(left, right nodeID) bool { return left == 5 && right != 1 }
	m.isCut = isCut
	m.runSeconds(5)
	for range 3 {
		m.isCut = matchNoPair
		require.NotEmpty(t, m.runSeconds(9))
		m.isCut = isCut
		m.runSeconds(1)
	}
	m.isCut = matchNoPair
	m.runSeconds(9)
	require.Equal(t, 34*time.Second, m.GetAssessment(5).Downtime)
	m.runSeconds(1)
	require.Empty(t, m.ListVerdicts())
}

func TestEmptiedNodeStaysFailedAcrossFailoverAndLossOfWitnesses(t *testing.T) {
	m, expected := newModel(30), states{30: health.Disconnected}
	m.isCut = func(left, right nodeID) bool { return left == 30 && right > 10 && right < 17 }
	m.runSeconds(5)
	m.sharesGroup = func(left, right nodeID) bool { return left != 30 && right != 30 }
	require.Equal(t, expected, m.runSeconds(60))
	m.Tracker = health.NewTracker(m.ListVerdicts(), time.Minute, m.now)
	require.Equal(t, expected, m.runSeconds(60))

	m.isCut = func(left, right nodeID) bool { return left == 30 && right != 1 }
	for _, witnessID := range m.ListVerdicts()[0].WitnessIDs {
		m.downtimes[witnessID] = 0
	}
	require.Equal(t, health.Disconnected, m.runSeconds(60)[30])
}

func TestEmptyNodeThatReturnsWithFewLinksIsNeverInService(t *testing.T) {
	m := newModel(9)
	m.sharesGroup = func(left, right nodeID) bool { return left != 9 && right != 9 }
	m.downtimes[9] = time.Minute
	m.runSeconds(1)
	clear(m.downtimes)
	m.isCut = func(left, right nodeID) bool { return left == 9 && right != 1 }
	for range 20 {
		require.False(t, m.runSeconds(1)[9].IsInService())
	}
	require.Equal(t, 81*time.Second, m.GetAssessment(9).Downtime)
}

func TestWitnessesFindTheFaultyEndOfASingleLink(t *testing.T) {
	m := newModel(9)
	m.sharesGroup = func(left, right nodeID) bool { return left == 3 && right == 7 }
	m.isCut = func(left, right nodeID) bool { return left == 7 && right != 1 }
	for range 20 {
		require.Equal(t, health.Healthy, m.runSeconds(1)[3])
	}
	require.Equal(t, states{7: health.Disconnected}, m.runSeconds(1))
}

func TestRecoveryOfSlowNodeTakesLongerEachTime(t *testing.T) {
	m := newModel(5)
	for _, recoverySeconds := range []int{10, 20, 40} {
		m.setRoundTripTimes(map[nodeID]time.Duration{3: 70 * time.Millisecond})
		require.Empty(t, m.runSeconds(4))
		require.Equal(t, states{3: health.Slow}, m.runSeconds(1))
		m.setRoundTripTimes(nil)
		require.NotEmpty(t, m.runSeconds(recoverySeconds-1))
		require.Empty(t, m.runSeconds(1))
	}
}

func TestSecondSlowNodeOfFiveCountsOnlyIfItCannotWinElections(t *testing.T) {
	m := newModel(5)
	times := map[nodeID]time.Duration{3: 70 * time.Millisecond}
	m.setRoundTripTimes(times)
	m.runSeconds(5)
	times[1] = 100 * time.Millisecond
	require.Equal(t, states{3: health.Slow}, m.runSeconds(20))
	times[1] = 600 * time.Millisecond
	require.Equal(t, states{1: health.Slow, 3: health.Slow}, m.runSeconds(20))
}

func TestDiskFaultsCountUnlessMostNodesHaveThem(t *testing.T) {
	for expected, edit := range map[health.State]func(*health.Observation){
		health.DiskSlow:    func(observation *health.Observation) { observation.SyncTime = 150 * time.Millisecond },
		health.DiskStalled: func(observation *health.Observation) { observation.DiskState = health.DiskStalled },
	} {
		m, affectedCount := newModel(5), nodeID(1)
		m.editObservation = func(id nodeID, observation *health.Observation) {
			if id <= affectedCount {
				edit(observation)
			}
		}
		require.Equal(t, states{1: expected}, m.runSeconds(5))
		affectedCount = 3
		require.Empty(t, m.runSeconds(10))
	}
}

// BenchmarkUpdateStates has 1,000 nodes with 16 peers each.
func BenchmarkUpdateStates(b *testing.B) {
	for name, isCut := range map[string]func(left, right nodeID) bool{
		"healthy":   matchNoPair,
		"two_zones": func(left, right nodeID) bool { return left%3 == 0 && right%3 == 1 },
	} {
		b.Run(name, func(b *testing.B) {
			m := newModel(1000)
			m.sharesGroup, m.isCut = func(left, right nodeID) bool { return left < right && right <= left+8 }, isCut
			m.runSeconds(5)
			members := make([]health.Member, m.nodeCount)
			for index := range members {
				members[index].ID = nodeID(index + 1)
			}
			for b.Loop() {
				m.UpdateStates(members, m.now)
			}
		})
	}
}

func TestInheritedVerdictOfRetiredNodeIsDiscarded(t *testing.T) {
	const retiredID = 10
	m := newModel(retiredID - 1)
	m.Tracker = health.NewTracker([]health.Verdict{
		{NodeID: 1, State: health.LinkFaulty, WitnessIDs: []nodeID{retiredID}},
		{NodeID: retiredID, State: health.LinkFaulty, WitnessIDs: []nodeID{1}},
	}, time.Minute, m.now)
	m.editObservation = func(id nodeID, observation *health.Observation) {
		if slices.Contains(health.NewMonitor(m.now).SetVerdicts(id, m.ListVerdicts()), retiredID) {
			observation.UnreachableIDs = append(observation.UnreachableIDs, retiredID)
		}
	}
	require.Empty(t, m.runSeconds(10))
	require.Empty(t, m.ListVerdicts())
	require.Zero(t, m.GetAssessment(retiredID))
}

func TestEquallyDelayedNodesAreNotBlamed(t *testing.T) {
	for nodeCount := nodeID(2); nodeCount <= 9; nodeCount++ {
		m := newModel(nodeCount)
		m.isDelayed = func(_, _ nodeID) bool { return true }
		// The Observation of the controller leader precedes the others by a round trip.
		m.isSilent = func(id nodeID) bool { return id != 1 }
		require.Empty(t, m.runSeconds(8), "%d nodes", nodeCount)
		m.isSilent = nil
		require.Empty(t, m.runSeconds(30), "%d nodes", nodeCount)
	}
}

func TestDelayedNodeIsBlamedWithoutItsObservation(t *testing.T) {
	m := newModel(3)
	m.isDelayed = func(left, _ nodeID) bool { return left == 3 }
	m.isSilent = func(id nodeID) bool { return id == 3 }
	require.Equal(t, states{3: health.Delayed}, m.runSeconds(5))
}
