package clustertime

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched/schedtest"
)

const wrongOffset = 8 * 24 * time.Hour

// fixture has clocks that exchange with the Tally of node 0. A node's ID is its index.
type fixture struct {
	simulator *schedtest.Simulator
	cluster   Cluster
	nodeIDs   []identity.NodeID
	processes []*schedtest.Process
	clocks    []*Clock
	tally     *Tally
}

func newFixture(offsets ...time.Duration) *fixture {
	f := &fixture{simulator: schedtest.NewSimulator(1), cluster: Cluster{AcceptsUnknownTime: true}}
	for _, offset := range offsets {
		f.addNode(offset)
	}
	f.tally = NewTally(f.clocks[0], func() []identity.NodeID { return f.nodeIDs })
	return f
}

func (f *fixture) addNode(offset time.Duration) {
	process := f.simulator.NewProcess()
	process.SetClockOffset(offset)
	clock := NewClock(Config{Local: process, Logger: slog.New(slog.DiscardHandler), GetCluster: func() Cluster { return f.cluster }})
	f.nodeIDs, f.processes, f.clocks = append(f.nodeIDs, identity.NodeID(len(f.clocks))), append(f.processes, process), append(f.clocks, clock)
	f.cluster.NodeCount++
}

// runRounds advances the time by CheckInterval per round, after which each of nodeIDs has an exchange.
func (f *fixture) runRounds(roundCount int, nodeIDs ...identity.NodeID) {
	for range roundCount {
		f.simulator.RunFor(CheckInterval)
		for _, clock := range f.clocks {
			clock.Check()
		}
		for _, nodeID := range nodeIDs {
			exchange := f.clocks[nodeID].StartExchange()
			f.tally.AddReading(nodeID, exchange.WallUnixMillis, exchange.WallJumpCount)
			f.clocks[nodeID].FinishExchange(exchange, new(f.tally.GetAgreement()))
		}
	}
}

func (f *fixture) requireCorrectTime(t require.TestingT, nodeIDs ...identity.NodeID) {
	for _, nodeID := range nodeIDs {
		require.WithinDuration(t, f.simulator.Now(), f.clocks[nodeID].GetAgreedTime(), 0, "node %d", nodeID)
	}
}

func TestChangingMinorityNeverAffectsAgreedTime(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := newFixture(make([]time.Duration, rapid.IntRange(3, 8).Draw(t, "nodeCount"))...)
		isWrong := map[identity.NodeID]bool{}
		t.Repeat(map[string]func(*rapid.T){
			"jump": func(t *rapid.T) {
				nodeID := rapid.SampledFrom(f.nodeIDs).Draw(t, "nodeID")
				offset := rapid.SampledFrom([]time.Duration{wrongOffset, -wrongOffset, time.Minute}).Draw(t, "offset")
				if isWrong[nodeID] || 2*(len(isWrong)+1) >= len(f.nodeIDs) {
					offset = 0
					delete(isWrong, nodeID)
				} else {
					isWrong[nodeID] = true
				}
				if rapid.Bool().Draw(t, "affectsMonotonicClock") {
					f.processes[nodeID].SetClockOffset(offset)
				}
				f.processes[nodeID].SetWallOffset(offset)
			},
			"exchange": func(t *rapid.T) { f.runRounds(1, rapid.SliceOf(rapid.SampledFrom(f.nodeIDs)).Draw(t, "nodeIDs")...) },
			"": func(t *rapid.T) {
				for _, nodeID := range f.nodeIDs {
					if !f.clocks[nodeID].GetAgreedTime().IsZero() {
						f.requireCorrectTime(t, nodeID)
					}
				}
			},
		})
		if f.clocks[0].GetAgreedTime().IsZero() {
			f.runRounds(1, f.nodeIDs...) // a leader without an agreed time needs confirmed readings
		}
		f.runRounds(3, f.nodeIDs...)
		f.requireCorrectTime(t, f.nodeIDs...)
		for _, nodeID := range f.nodeIDs {
			require.Equal(t, isWrong[nodeID], IsSkewed(f.clocks[nodeID].GetSkew()))
		}
	})
}

func TestClocksThatAreWrongInTurnFormNoMajority(t *testing.T) {
	f := newFixture(0, wrongOffset, 0)
	f.runRounds(3, 0, 1, 2)
	f.processes[1].SetWallOffset(0)
	f.processes[2].SetWallOffset(wrongOffset)
	f.runRounds(3, 2, 0)
	f.requireCorrectTime(t, 0)
	require.Zero(t, f.clocks[2].GetAgreedTime())
}

func TestAgreedTimeLastsWithoutExchangesUntilClockJumps(t *testing.T) {
	f := newFixture(0, wrongOffset, 0)
	f.runRounds(3, 0, 1, 2)
	f.runRounds(3600)
	f.requireCorrectTime(t, 0, 1, 2)

	clock := f.clocks[1]
	f.processes[1].SetWallOffset(-wrongOffset)
	require.Zero(t, clock.GetCommandTime())
	f.cluster.AcceptsUnknownTime = false
	require.WithinDuration(t, f.simulator.Now(), clock.GetCommandTime(), 0)
	require.True(t, clock.Check())
	for expected := minRetryDelay; expected < maxRetryDelay; expected *= 2 {
		require.Equal(t, expected, clock.FinishExchange(clock.StartExchange(), &Agreement{}))
	}
	require.Zero(t, clock.FinishExchange(clock.StartExchange(), &Agreement{}))
	require.False(t, clock.Check())
}

func TestTimeOfFounderEndsWhenSecondNodeJoins(t *testing.T) {
	f := newFixture(-wrongOffset)
	f.runRounds(1, 0)
	require.WithinDuration(t, f.simulator.Now().Add(-wrongOffset), f.clocks[0].GetAgreedTime(), 0)
	f.addNode(0)
	require.Zero(t, f.clocks[0].GetAgreedTime())
	f.runRounds(3, 0, 1)
	require.Zero(t, f.tally.GetAgreement())
	f.addNode(0)
	f.runRounds(4, 0, 1, 2) // the first reading of a clock confirms nothing
	f.requireCorrectTime(t, 0, 1, 2)
}

func TestDelayedResponseIsNoSkewAndExpires(t *testing.T) {
	f := newFixture(0, 0, 0)
	f.runRounds(3, 0, 1)
	for _, delay := range []time.Duration{maxRoundTrip + CheckInterval, maxRoundTrip} {
		require.Zero(t, f.clocks[2].GetAgreedTime())
		exchange, agreement := f.clocks[2].StartExchange(), f.tally.GetAgreement()
		f.runRounds(int(delay/CheckInterval), 0, 1)
		f.clocks[2].FinishExchange(exchange, &agreement)
	}
	f.requireCorrectTime(t, 2)
}

func TestNodesOfVersion1DoNotPreventAgreedTime(t *testing.T) {
	f := newFixture(0, 0, 0)
	f.tally.AddReading(1, 0, 0)
	f.tally.AddReading(2, 0, 0)
	f.runRounds(1, 0)
	f.clocks[1].FinishExchange(f.clocks[1].StartExchange(), nil)
	f.requireCorrectTime(t, 0, 1)
}

func TestReadingInTransitFormsNoMajorityWithALaterJump(t *testing.T) {
	f := newFixture(0, wrongOffset, 0)
	f.runRounds(3, 0, 1, 2)
	delayed := f.clocks[1].StartExchange()
	f.processes[1].SetWallOffset(0)
	f.processes[2].SetWallOffset(wrongOffset)
	f.runRounds(1, 2)
	f.tally.AddReading(1, delayed.WallUnixMillis, delayed.WallJumpCount)
	f.runRounds(3, 2, 0)
	f.requireCorrectTime(t, 0)
}

// readClocksThatAreWrongInTurn gives a new leader a first reading from each of two clocks, one of them late.
func readClocksThatAreWrongInTurn(initialLeaderOffset time.Duration) *fixture {
	f := newFixture(initialLeaderOffset, 0, 0)
	f.processes[0].SetWallOffset(0) // its estimate keeps the offset
	f.processes[1].SetWallOffset(wrongOffset)
	delayed := f.clocks[1].StartExchange()
	f.processes[1].SetWallOffset(0)
	f.processes[2].SetWallOffset(wrongOffset)
	f.runRounds(1, 2)
	f.tally.AddReading(1, delayed.WallUnixMillis, delayed.WallJumpCount)
	f.runRounds(3, 2, 0)
	return f
}

func TestFirstReadingsOfANewLeaderFormNoWrongMajority(t *testing.T) {
	f := readClocksThatAreWrongInTurn(0)
	require.Zero(t, f.tally.GetAgreement())
	f.runRounds(4, 0, 1, 2)
	f.requireCorrectTime(t, 0, 1, 2)
}

func TestThreeClocksThatAreWrongInTurnFormNoMajority(t *testing.T) {
	f := readClocksThatAreWrongInTurn(wrongOffset)
	require.Zero(t, f.tally.GetAgreement())
	f.runRounds(4, 0, 1, 2)
	f.requireCorrectTime(t, 0, 1, 2)
}

func TestClocksThatAreRepeatedlyWrongInTurnFormNoMajority(t *testing.T) {
	f := newFixture(0, 0, 0)
	f.runRounds(3, 0, 1, 2)
	for range 4 {
		for _, nodeID := range f.nodeIDs[1:] { // each reports only while it is wrong
			f.processes[nodeID].SetWallOffset(wrongOffset)
			f.runRounds(1, nodeID, 0)
			f.processes[nodeID].SetWallOffset(0)
			f.requireCorrectTime(t, 0)
		}
	}
	f.runRounds(3, 0, 1, 2)
	f.requireCorrectTime(t, 0, 1, 2)
}

func TestAgreementIsPendingForALimitedTimeAfterAStartAJoinOrAJump(t *testing.T) {
	const pendingRoundCount = int(MaxPendingTime / CheckInterval)
	f := newFixture(0, 0, -time.Minute)
	clock := f.clocks[2]
	require.True(t, clock.IsAgreementPending(), "after the start")

	f.cluster.NodeCount = 0
	f.runRounds(2 * pendingRoundCount)
	f.cluster.NodeCount = 3
	f.runRounds(pendingRoundCount - 1)
	require.True(t, clock.IsAgreementPending(), "after a late join")
	f.runRounds(1)
	require.False(t, clock.IsAgreementPending(), "without a controller")

	f.processes[2].SetWallOffset(-time.Hour)
	require.True(t, clock.IsAgreementPending(), "after a jump")
	f.runRounds(3, f.nodeIDs...)
	require.False(t, clock.IsAgreementPending(), "after an agreement")
	f.requireCorrectTime(t, 2)
}
