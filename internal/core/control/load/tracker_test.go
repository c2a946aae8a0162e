package load

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
)

const sampleInterval = 5 * time.Second

// runTracker samples nodeCount nodes for duration, and returns the number of changes of each node's Strain.
func runTracker(tracker *Tracker, nodeCount int, duration time.Duration, getSample func(identity.NodeID) Sample) map[identity.NodeID]int {
	changeCounts := map[identity.NodeID]int{}
	for elapsed := time.Duration(0); elapsed < duration; elapsed += sampleInterval {
		now := time.Unix(1_000_000, 0).Add(elapsed)
		for nodeID := range identity.NodeID(nodeCount) {
			tracker.AddSample(nodeID, getSample(nodeID), Unstrained, now)
		}
		for _, nodeID := range tracker.Update(now) {
			changeCounts[nodeID]++
		}
	}
	return changeCounts
}

var typicalSample = Sample{ServiceTime: 5 * time.Millisecond, SyncTime: time.Millisecond, WakeDelay: time.Millisecond, BusyPermille: 300, StealPermille: 100}

// addNoise multiplies each value by a log-normal factor, which is within 25% in two of three samples.
func addNoise(s Sample, random *rand.Rand) Sample {
	scale := func(value int64) int64 { return int64(float64(value) * math.Exp(0.22*random.NormFloat64())) }
	return Sample{
		ServiceTime: time.Duration(scale(int64(s.ServiceTime))), WakeDelay: time.Duration(scale(int64(s.WakeDelay))),
		BusyPermille: int(min(1000, scale(int64(s.BusyPermille)))), StealPermille: int(scale(int64(s.StealPermille))),
	}
}

func TestEqualMachinesAreNeverStrained(t *testing.T) {
	for name, sample := range map[string]Sample{
		"idle":       {},
		"typical":    typicalSample,
		"overloaded": {ServiceTime: 200 * time.Millisecond, WakeDelay: 20 * time.Millisecond, BusyPermille: 950, StealPermille: 500},
	} {
		random := rand.New(rand.NewPCG(1, 0))
		require.Empty(t, runTracker(&Tracker{}, 30, time.Hour, func(identity.NodeID) Sample { return addNoise(sample, random) }), name)
	}
}

func TestEachSignalStrainsANodeOnce(t *testing.T) {
	for _, test := range []struct {
		change   func(*Sample)
		expected Strain
	}{
		{func(s *Sample) { s.StealPermille = 300 }, Contended},
		{func(s *Sample) { s.WakeDelay *= 3 }, Contended},
		{func(s *Sample) { s.ServiceTime *= 2 }, Overworked},
		{func(s *Sample) { s.BusyPermille = 900 }, Overworked},
	} {
		tracker, random, slow := &Tracker{}, rand.New(rand.NewPCG(1, 0)), typicalSample
		test.change(&slow)
		changeCounts := runTracker(tracker, 9, time.Hour, func(nodeID identity.NodeID) Sample {
			if nodeID == 4 {
				return addNoise(slow, random)
			}
			return addNoise(typicalSample, random)
		})
		require.Equal(t, map[identity.NodeID]int{4: 1}, changeCounts)
		require.Equal(t, Assessment{Strain: test.expected}, tracker.GetAssessment(4))
	}
}

func TestSlowSyncsOnlyDenyHeadroom(t *testing.T) {
	tracker := &Tracker{}
	require.Empty(t, runTracker(tracker, 3, time.Minute, func(nodeID identity.NodeID) Sample {
		return Sample{SyncTime: time.Duration(1+4*(nodeID/2)) * time.Millisecond}
	}))
	require.True(t, tracker.GetAssessment(1).HasHeadroom)
	require.False(t, tracker.GetAssessment(2).HasHeadroom)
}

func TestNodeThatIsSlowOnlyWhileItLeadsBacksOff(t *testing.T) {
	tracker := &Tracker{}
	changeCounts := runTracker(tracker, 6, 3*time.Hour, func(nodeID identity.NodeID) Sample {
		if nodeID == 0 && tracker.GetAssessment(0).Strain == Unstrained {
			return Sample{BusyPermille: 950}
		}
		return Sample{BusyPermille: 300}
	})
	require.Len(t, changeCounts, 1)
	require.InDelta(t, 2*9, changeCounts[0], 1, "holds of 1, 2, 4, 8, 16 and then 32 minutes")
}

func TestNoNodeIsRelievedAtTheCostOfOverloadingTheOthers(t *testing.T) {
	for busyPermille, expectedCount := range map[int]int{300: 3, 700: 0} {
		changeCounts := runTracker(&Tracker{}, 9, time.Hour, func(nodeID identity.NodeID) Sample {
			return Sample{BusyPermille: busyPermille, StealPermille: 500 * int(nodeID/5)}
		})
		require.Len(t, changeCounts, expectedCount, "of 4 slow nodes")
	}
}

func TestWorseNodeDisplacesABetterOneAtTheLimitOfStrains(t *testing.T) {
	tracker, stealPermilles, sampleCount := &Tracker{}, []int{200, 300, 400, 0, 0, 0, 0, 0, 0}, 0
	changeCounts := runTracker(tracker, len(stealPermilles), 10*time.Minute, func(nodeID identity.NodeID) Sample {
		if sampleCount++; sampleCount == 12*len(stealPermilles) {
			stealPermilles[3] = 500
		}
		return Sample{StealPermille: stealPermilles[nodeID]}
	})
	require.Equal(t, map[identity.NodeID]int{0: 2, 1: 1, 2: 1, 3: 1}, changeCounts)
	require.Equal(t, Unstrained, tracker.GetAssessment(0).Strain)
}

func TestSampleOmitsTheMeanOfFewEvents(t *testing.T) {
	earlier := Counters{Time: time.Unix(1, 0), Appends: Total{time.Second, 100}}
	later := Counters{
		Time: time.Unix(6, 0), Appends: Total{3 * time.Second, 500}, Syncs: Total{time.Second, minEventCount - 1},
		MachineCounters: MachineCounters{BusyTime: time.Second, StealTime: time.Second, CoreTime: 10 * time.Second},
	}
	require.Equal(t, Sample{ServiceTime: 5 * time.Millisecond, BusyPermille: 200, StealPermille: 100}, NewSample(earlier, later))
}

func TestLoopLacksTimeIfItCannotAddTheMedianLoad(t *testing.T) {
	for medianPermille, expected := range map[int]bool{300: false, 800: true} {
		var tracker Tracker
		runTracker(&tracker, 12, time.Minute, func(nodeID identity.NodeID) Sample {
			if nodeID == 0 {
				return Sample{BusyPermille: 400}
			}
			return Sample{BusyPermille: medianPermille}
		})
		require.Equal(t, Assessment{HasHeadroom: true, LacksLoopTime: expected}, tracker.GetAssessment(0))
	}
}
