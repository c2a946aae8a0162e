package simulation

import (
	"io"
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const fixedSeedCount = 100

func TestMain(m *testing.M) {
	debug.SetGCPercent(GCPercent)
	m.Run()
}

func TestFixedSeedsPassEveryCheck(t *testing.T) {
	summary := Campaign{
		FirstSeed:   1,
		SeedCount:   fixedSeedCount,
		WorkerCount: runtime.GOMAXPROCS(0),
		SeedTimeout: 5 * time.Minute,
		OnViolation: func(violation *Violation) {
			t.Errorf("%v\nto see its logs: go run ./cmd/churnlog-sim replay %d", violation, violation.Seed)
		},
	}.Run(t.Context())
	require.EqualValues(t, fixedSeedCount, summary.SeedCount)
	for _, covered := range []counter{
		countAcknowledgement, countVersion2Append, countRetention, countAbandonedRequest, countSettingsChange, countIsolatedQuorum,
		countUpload, countObjectDeletion, countRemoteRead, countRemoteLookup, countRewrite, countChunkedRewrite, countCompactedTable,
		countUpgrade, countMark, countUnlink, countRacingRead, countPinnedRead, countForkRead,
		countAcquisition, countEpochCommit, countStaleEpoch, countMemberEviction, countGroupConversion, countDelayedHeartbeat,
		countIdleRead, countLostIdleRead, countReassignment,
		countCommittedTransaction, countAbortedTransaction, countDelayedEnd, countFencedWorker, countRolledAbortRead,
	} {
		require.Positive(t, summary.Coverage[counterNames[covered]].Count, counterNames[covered])
	}
}

func TestSeedRepeatsExactlyWithAndWithoutLogs(t *testing.T) {
	t.Parallel()
	hashes := map[uint64]bool{}
	for seed := range uint64(fixedSeedCount/10 + 1) {
		expected := Run(fixedSeedCount+1+seed, nil)
		require.Equal(t, expected, Run(fixedSeedCount+1+seed, io.Discard))
		require.NotContains(t, hashes, expected.TraceHash)
		hashes[expected.TraceHash] = true
	}
}

func BenchmarkSeed(b *testing.B) {
	for seed := uint64(1); b.Loop(); seed++ {
		Run(seed, nil)
	}
}
