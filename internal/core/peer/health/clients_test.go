package health_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/peer/health"
)

// clientModel feeds a Monitor with one ClientSample per second.
type clientModel struct {
	*health.Monitor
	now time.Time
}

func (m *clientModel) isLosingAfter(secondCount int, sample health.ClientSample) bool {
	m.Sensors.SampleClients = func() health.ClientSample { return sample }
	for range secondCount {
		m.now = m.now.Add(time.Second)
		m.FinishWindow(health.DiskSample{}, m.now)
	}
	return m.BuildObservation(1, nil, m.now).IsLosingResponses
}

func TestLostResponsesNeedSeveralClientsAndEndWithADelivery(t *testing.T) {
	now := time.Unix(1e9, 0)
	m := clientModel{health.NewMonitor(now), now}
	losing, working := health.ClientSample{StalledCount: 3, DeliveredCount: 9}, health.ClientSample{DeliveredCount: 1}
	require.False(t, m.isLosingAfter(60, health.ClientSample{StalledCount: 2}))
	require.False(t, m.isLosingAfter(60, health.ClientSample{StalledCount: 20, DeliveredCount: 100}))
	require.True(t, m.isLosingAfter(1, losing))
	require.True(t, m.isLosingAfter(3600, health.ClientSample{}), "clients that cannot connect leave no evidence")
	require.False(t, m.isLosingAfter(1, working))
	for _, holdSeconds := range []int{20, 40} {
		require.True(t, m.isLosingAfter(1, losing))
		require.True(t, m.isLosingAfter(holdSeconds-1, working))
		require.False(t, m.isLosingAfter(1, working))
	}
}

func TestLostResponsesDegradeAtMostAnEighthOfTheNodes(t *testing.T) {
	const faulty = health.LinkFaulty
	for _, test := range []struct {
		nodeCount, losingCount nodeID
		expected               states
	}{{3, 1, states{1: faulty}}, {16, 7, states{1: faulty, 2: faulty}}, {16, 8, states{}}, {1, 1, states{}}} {
		m := newModel(test.nodeCount)
		m.editObservation = func(id nodeID, observation *health.Observation) {
			observation.IsLosingResponses = id <= test.losingCount
		}
		require.Equal(t, test.expected, m.runSeconds(60), "%d of %d nodes", test.losingCount, test.nodeCount)
	}
}

func TestOnlyAContinuingLossOfResponsesIsDiagnosedEarly(t *testing.T) {
	for isContinuing, expected := range map[bool]states{true: {1: health.LinkFaulty}, false: {}} {
		m := newModel(6)
		m.runSeconds(20)
		m.editObservation = func(id nodeID, observation *health.Observation) {
			observation.IsLosingResponses, observation.HasStalledClients = id == 1, id == 1 && isContinuing
		}
		require.Empty(t, m.runSeconds(2))
		require.Equal(t, expected, m.runSeconds(3))
		m.runSeconds(10)
		require.True(t, m.ListVerdicts()[0].LosesResponses)
	}
}
