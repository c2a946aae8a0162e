package timing

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/latency"
	"github.com/churnlog/churnlog/internal/base/stage"
	"github.com/churnlog/churnlog/internal/tool/bench"
)

// scriptedSource answers with one element per call, and fails for a zero one. It calls onEnd after the last.
type scriptedSource struct {
	answers []admin.Timings
	onEnd   func()
}

func (s *scriptedSource) GetLocalTimings(_ context.Context, address string, afterNumber uint64) (admin.Timings, error) {
	if address != "node" {
		return admin.Timings{}, errors.New("connection refused")
	}
	if len(s.answers) == 0 {
		s.onEnd()
		return admin.Timings{}, errors.New("connection refused")
	}
	answer := s.answers[0]
	if s.answers = s.answers[1:]; answer.Time.IsZero() {
		return answer, errors.New("connection refused")
	}
	answer.SlowRequests = slices.DeleteFunc(slices.Clone(answer.SlowRequests), func(request admin.SlowRequest) bool { return request.Number <= afterNumber })
	return answer, nil
}

func TestRecordFollowsANodeThroughItsRebuild(t *testing.T) {
	oldStart, newStart := time.Now().Add(-time.Hour), time.Now().Add(time.Hour)
	newTimings := func(startTime time.Time, count uint64) admin.Timings {
		return admin.Timings{
			Name: "host-1", StartTime: startTime, Time: startTime.Add(time.Duration(count) * time.Second),
			Requests:     map[stage.Kind]stage.Breakdown{stage.Produce: {20: {RequestCount: count, Seconds: &stage.Seconds{}}}},
			Counters:     map[admin.Counter]float64{admin.UserSeconds: float64(count), admin.MachineSeconds: 1e6},
			SlowRequests: []admin.SlowRequest{{Number: count, Seconds: &stage.Seconds{}}},
		}
	}
	ctx, cancel := context.WithCancel(t.Context())
	source := &scriptedSource{onEnd: cancel, answers: []admin.Timings{
		newTimings(oldStart, 100), newTimings(oldStart, 107), {}, newTimings(newStart, 2), newTimings(newStart, 3),
	}}
	var recorded strings.Builder
	err := Record(ctx, source, []string{"node", "absent"}, time.Millisecond, func(sample Sample) {
		require.NoError(t, json.NewEncoder(&recorded).Encode(sample))
	})
	require.EqualError(t, err, "record the timings of absent: connection refused")

	samples, err := ReadSamples(strings.NewReader("\ufeff" + strings.ReplaceAll(recorded.String(), "\n", "\r\n\n") + `{"since": "20`))
	require.NoError(t, err)
	require.Len(t, samples, 2)
	for index, expectedCount := range []uint64{7, 3} {
		sample := samples[index]
		require.Equal(t, expectedCount, sample.Requests[stage.Produce][20].RequestCount)
		require.Equal(t, time.Duration(expectedCount)*time.Second, sample.Time.Sub(sample.Since))
		require.Equal(t, map[admin.Counter]float64{admin.UserSeconds: float64(expectedCount), admin.MachineSeconds: 0}, sample.Counters)
		require.Len(t, sample.SlowRequests, 1)
	}
}

func TestReadSamplesRefusesOtherInput(t *testing.T) {
	const header = `"name": "a", "since": "2027-01-01T00:00:00Z", "time": "2027-01-01T00:00:01Z"`
	for _, input := range []string{"text", "{}\n", `{` + header + `, "slow_requests": [{}]}`, `{` + header + `, "requests": {"fetch": {"1": {}}}}`} {
		_, err := ReadSamples(strings.NewReader(input))
		require.ErrorContains(t, err, "line 1 is", input)
	}
}

// newTestRun has phaseCount phases of 10 s on three nodes. In the last, host-2 copies, has slow WAL syncs, and is drained.
func newTestRun(phaseCount int) *Run {
	startTime := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	run := &Run{Limits: Limits{AppendTime: 300 * time.Microsecond, CopyBytesPerSecond: 200e6}}
	getTime := func(second int) time.Time { return startTime.Add(time.Duration(second) * time.Second) }
	for second := range 10 * phaseCount {
		if second%10 == 0 {
			clients := bench.Latency{SampleCount: 1, P50Micros: 1500, P99Micros: 12_000, P999Micros: 250_000, MaxMicros: 300_000}
			run.Phases = append(run.Phases, Phase{fmt.Sprint("phase-", second/10), getTime(second), getTime(second + 10), clients, clients})
		}
		for _, name := range []string{"host-1", "host-2", "host-3"} {
			requests := stage.Breakdown{uint8(latency.FindBucket(time.Millisecond)): {RequestCount: 1000, Seconds: &stage.Seconds{stage.Replication: 1}}}
			sample := Sample{Since: getTime(second), Timings: admin.Timings{
				Name: name, State: "active", Time: getTime(second + 1), StoredBytes: 400e6, Requests: map[stage.Kind]stage.Breakdown{stage.Produce: requests},
				Counters: map[admin.Counter]float64{admin.UserSeconds: 0.25}, ActivitySeconds: map[stage.Activity]float64{stage.CopyIn: 0},
			}}
			if lastPhaseSecond := second - 10*(phaseCount-1); name == "host-2" && lastPhaseSecond > 0 {
				requests[uint8(latency.FindBucket(200*time.Millisecond))] = stage.Sum{RequestCount: 10, Seconds: &stage.Seconds{stage.WALSync: 2}}
				sample.State = map[bool]string{true: "draining", false: "drained"}[lastPhaseSecond < 5]
				sample.ActivitySeconds[stage.CopyIn], sample.Counters[admin.UserSeconds] = 1, 0.75
				sample.SlowRequests = []admin.SlowRequest{
					{StartTime: getTime(second), Topic: "events", Partition: 7, Seconds: &stage.Seconds{stage.WALSync: 0.2}, Beside: []stage.Activity{stage.CopyIn}},
				}
			}
			run.Samples = append(run.Samples, sample)
		}
	}
	run.Steps = ListSteps(run.Samples)
	return run
}

func TestTablesAttributeTheTailToItsNodeStageAndActivity(t *testing.T) {
	tables := newTestRun(2).FormatMarkdown()
	for _, expected := range []string{
		"| phase-1 | Append, at the client | 1.5 | 12 | 250 | 300 | 0.30 |",
		"| phase-1 | drain | 1 | 5.0 | 5.0 | 5.0 | 2.0 | 400 | host-2: ",
		"| phase-0 | slowest 0.1% | 1.0 | 0 | 0 | 0 | 1.0 |",
		"| phase-1 | slowest 0.1% | 200 | 0 | 0 | 200 | 0 |",
		"| Computing: user time, % of a core | 25 / 25 / 25 | 25 / 70 / 70 |",
		"| phase-1 | host-2 had 100% of them and 34% of all;",
		"| Of 9: copy_in 100% (30%) |",
		"| phase-1 | produce | 200 | 1.0 | host-2 | events/7 | wal_sync 200 | copy_in |",
	} {
		require.Contains(t, tables, expected)
	}
}

func TestDrainEndsWithTheNextIncarnationAtTheLatest(t *testing.T) {
	var samples []Sample
	for second, state := range []string{"active", "draining", "active"} {
		since := time.Unix(int64(second), 0)
		samples = append(samples, Sample{Since: since, Timings: admin.Timings{
			Name: "host-1", NodeID: identity.NodeID(1 + second/2), State: state, Time: since.Add(time.Second), StoredBytes: 100,
		}})
	}
	require.Equal(t, []Step{{Drain, "host-1", time.Unix(1, 0), time.Second, 100}}, ListSteps(samples))
}

func TestSlowestListsOneRequestOfAStall(t *testing.T) {
	run := newTestRun(1)
	for index := range run.Samples {
		run.Samples[index].SlowRequests = slices.Repeat(run.Samples[index].SlowRequests, 4)
	}
	require.Equal(t, 1, strings.Count(run.FormatMarkdown(), "| produce | 200 | 1.0 |"))
}

func TestCompactFormDropsDetailsToFit(t *testing.T) {
	require.Contains(t, newTestRun(2).FormatCompact(), "worst @1.0s host-2 events/7 wal_sync 200; copy_in")
	for _, phaseCount := range []int{12, 100} {
		compact := newTestRun(phaseCount).FormatCompact()
		require.LessOrEqual(t, len(compact), maxCompactBytes)
		require.Contains(t, compact, fmt.Sprintf("phase-%d 10s: append 1.5/12/250/300", phaseCount-1))
	}
}
