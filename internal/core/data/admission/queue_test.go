package admission_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/data/admission"
)

const (
	smallBytes = 1 << 10
	largeBytes = 1 << 20
	// poolProposalCount large proposals empty the shared pool.
	poolProposalCount = 4
)

type fixture struct {
	admission.Queue
	now      time.Time
	pressure admission.Pressure
}

func newFixture() *fixture { return &fixture{now: time.Unix(1, 0)} }

func (f *fixture) admitAfter(delay time.Duration) bool {
	f.now = f.now.Add(delay)
	return f.Admit(f.now, f.pressure)
}

// source has proposals of one size.
type source struct {
	fixture   *fixture
	flow      *admission.Flow
	sizeBytes int
	heldCount int
	arrivedAt time.Time
	grants    []admission.Grant // unreleased
}

func (f *fixture) newSource(sizeBytes, proposalCount int) *source {
	s := &source{fixture: f, sizeBytes: sizeBytes}
	s.flow = admission.NewFlow(s, admission.DefaultReservedBytes)
	s.addProposals(proposalCount)
	return s
}

func (s *source) addProposals(count int) {
	s.heldCount, s.arrivedAt = s.heldCount+count, s.fixture.now
	s.fixture.Enqueue(s.flow, count*s.sizeBytes)
}

func (s *source) PrepareProposal() (int, time.Time, bool) {
	return s.sizeBytes, s.arrivedAt, s.heldCount > 0
}

func (s *source) AppendProposal(grant admission.Grant) {
	s.heldCount--
	s.grants = append(s.grants, grant)
}

func (s *source) releaseGrants(count int) {
	for index := range count {
		s.fixture.Release(&s.grants[index])
	}
	s.grants = s.grants[count:]
}

func TestNextBatchDoesNotWaitForTheCommitOfADistantFlow(t *testing.T) {
	f := newFixture()
	near, distant := f.newSource(smallBytes, 1), f.newSource(smallBytes, 1)
	distant.flow.SetDistant(true)
	f.admitAfter(0)
	require.Equal(t, f.now.Add(admission.MaxBatchInterval), f.GetBatchDeadline())
	near.releaseGrants(1)
	require.Equal(t, f.now.Add(admission.PipelinedInterval), f.GetBatchDeadline())
	distant.releaseGrants(1)
	require.Zero(t, f.GetBatchDeadline())
}

func TestBatchStartsWhenThePreviousOneHasFinished(t *testing.T) {
	f := newFixture()
	first := f.newSource(smallBytes, 2)
	require.True(t, f.admitAfter(0))
	require.Zero(t, f.GetDeadline(f.now), "an empty queue needs no timer")

	second := f.newSource(smallBytes, 3)
	first.releaseGrants(1)
	require.False(t, f.admitAfter(time.Millisecond))
	first.releaseGrants(1)
	require.True(t, f.admitAfter(0))
	require.Len(t, second.grants, 3)
	queueTime, serviceTime := f.RecordCommit(&second.grants[0], f.now.Add(time.Second))
	require.Equal(t, time.Millisecond, queueTime)
	require.Equal(t, time.Second, serviceTime)
}

func TestUnfinishedBatchDelaysOnlyTheNextOneUntilItsDeadline(t *testing.T) {
	f := newFixture()
	stalled := f.newSource(smallBytes, 1)
	f.admitAfter(0)
	other := f.newSource(smallBytes, 1)
	require.False(t, f.admitAfter(admission.MaxBatchInterval-1))
	require.Equal(t, f.now.Add(1), f.GetDeadline(f.now))
	require.True(t, f.admitAfter(1))

	other.addProposals(1)
	stalled.releaseGrants(1)
	require.False(t, f.admitAfter(0), "an earlier batch does not finish the latest")
	other.releaseGrants(1)
	require.True(t, f.admitAfter(0))
}

func TestBatchesOverlapOnlyWhileCommitsAreFast(t *testing.T) {
	f := newFixture()
	for _, serviceTime := range []time.Duration{time.Millisecond, 3 * time.Millisecond, time.Millisecond} {
		s := f.newSource(smallBytes, 1)
		f.admitAfter(admission.MaxBatchInterval)
		f.RecordCommit(&s.grants[0], f.now.Add(serviceTime))
		s.addProposals(1)
		require.Equal(t, serviceTime == time.Millisecond, f.admitAfter(time.Millisecond/2))
	}
}

func TestFullBatchDoesNotWait(t *testing.T) {
	f := newFixture()
	f.newSource(smallBytes, 1)
	f.admitAfter(0)
	f.newSource(largeBytes, 1)
	require.True(t, f.admitAfter(0))
	f.newSource(smallBytes, 1)
	require.False(t, f.admitAfter(0))
}

func TestFlowsTakeSharedTokensInTurn(t *testing.T) {
	f := newFixture()
	busy := f.newSource(largeBytes, 100)
	f.admitAfter(0)
	require.Len(t, busy.grants, poolProposalCount)
	late := f.newSource(largeBytes, 100)
	for range poolProposalCount {
		busy.releaseGrants(1)
		f.admitAfter(admission.MaxBatchInterval)
	}
	require.Len(t, busy.grants, poolProposalCount/2)
	require.Len(t, late.grants, poolProposalCount/2)
}

func TestPressureWithdrawsSharedTokensBeforeReservedOnes(t *testing.T) {
	for pressure, expectedCounts := range map[admission.Pressure][2]int{
		admission.PressureNone:     {poolProposalCount, admission.DefaultReservedBytes / smallBytes},
		admission.PressureHigh:     {0, admission.DefaultReservedBytes / smallBytes},
		admission.PressureCritical: {0, 0},
	} {
		f := newFixture()
		f.pressure = pressure
		large, small := f.newSource(largeBytes, 100), f.newSource(smallBytes, 100)
		f.admitAfter(0)
		require.Equal(t, expectedCounts, [2]int{len(large.grants), len(small.grants)}, "pressure %d", pressure)
		require.Equal(t, f.now.Add(admission.MaxBatchInterval), f.GetDeadline(f.now))
	}
}

func TestRefillReplacesTokensOfStalledFlowOnce(t *testing.T) {
	f := newFixture()
	stalled := f.newSource(largeBytes, poolProposalCount)
	f.admitAfter(0)
	other := f.newSource(largeBytes, 100)
	require.False(t, f.admitAfter(time.Second))
	f.RefillPool()
	stalled.releaseGrants(poolProposalCount)
	f.admitAfter(0)
	require.Len(t, other.grants, poolProposalCount)
}

func TestRateLimitsOnlyItsFlow(t *testing.T) {
	f := newFixture()
	limited, other := f.newSource(smallBytes, 2000), f.newSource(smallBytes, 2000)
	limited.flow.SetRate(1000 * smallBytes)
	for range time.Second / admission.MaxBatchInterval {
		f.admitAfter(admission.MaxBatchInterval)
	}
	require.InDelta(t, 1000, len(limited.grants), 10)
	require.Zero(t, other.heldCount)
	limited.flow.SetRate(0)
	f.admitAfter(admission.MaxBatchInterval)
	require.Zero(t, limited.heldCount)
}

func TestReturnedTokensAreTakenAtOnce(t *testing.T) {
	f := newFixture()
	busy := f.newSource(largeBytes, 100)
	f.admitAfter(0)
	busy.releaseGrants(1)
	require.True(t, f.admitAfter(0))
}
