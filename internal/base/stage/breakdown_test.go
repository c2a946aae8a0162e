package stage

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
)

func newTestBreakdown() Breakdown {
	return Breakdown{
		10: {RequestCount: 98, Seconds: &Seconds{WALSync: 0.098}},
		90: {RequestCount: 2, Seconds: &Seconds{WALSync: 0.002, Replication: 0.4, Wait: 8}},
	}
}

func TestComputeMeanSeparatesTheSlowestRequests(t *testing.T) {
	b := newTestBreakdown()
	require.InDeltaSlice(t, (&Seconds{WALSync: 0.001})[:], new(b.ComputeMean(0.4, 0.6))[:], 1e-9)
	slowest := b.ComputeMean(0.99, 1)
	require.InDelta(t, 0.201, slowest.GetLatency(), 1e-9)
	require.Equal(t, Replication, slowest.FindLongestStage())
	require.InDelta(t, 0.1, b.ComputeMean(0.96, 1)[Replication], 1e-9, "half of these requests are slow")
	require.Zero(t, Breakdown{}.ComputeMean(0, 1))
}

func TestSubtractUndoesAdd(t *testing.T) {
	earlier, sum := newTestBreakdown(), Breakdown{}
	added := Breakdown{90: {RequestCount: 1, Seconds: &Seconds{Apply: 0.25}}, 91: {RequestCount: 1, Seconds: &Seconds{Read: 1}}}
	sum.Add(earlier)
	sum.Add(added)
	require.Equal(t, added, sum.Subtract(earlier))
	require.Equal(t, newTestBreakdown(), earlier)
}

func TestBreakdownInJSON(t *testing.T) {
	expected := map[Kind]Breakdown{Fetch: newTestBreakdown()}
	encoded, err := json.Marshal(expected)
	require.NoError(t, err)
	require.Contains(t, string(encoded), `{"fetch":{"10":{"request_count":98,"seconds":{"wal_sync":0.098}}`)
	var actual map[Kind]Breakdown
	require.NoError(t, json.Unmarshal(encoded, &actual))
	require.Equal(t, expected, actual)
	require.ErrorContains(t, json.Unmarshal([]byte(`{"join":{}}`), &actual), `request kind "join"`)
}
