package bench

import (
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestSeedDeterminesRecords(t *testing.T) {
	expected := newGenerator(testRunID, 1, 100).buildRecord(0)
	require.Equal(t, expected, newGenerator(testRunID, 1, 100).buildRecord(0))
	require.NotEqual(t, expected.Value, newGenerator(testRunID, 2, 100).buildRecord(0).Value)
}

func TestRecycledValuesAreIncompressible(t *testing.T) {
	generator := newGenerator(testRunID, 1, 1021)
	var values []byte
	for sequence := range int64(200) {
		record := generator.buildRecord(sequence)
		values = append(values, record.Value[headerBytes:]...)
		generator.recycleRecord(record)
	}
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1))
	require.NoError(t, err)
	require.GreaterOrEqual(t, len(encoder.EncodeAll(values, nil)), len(values))
}

func TestKeysFollowZipfDistribution(t *testing.T) {
	const recordCount = 100_000
	generator := newGenerator(testRunID, 1, headerBytes)
	shares := map[string]float64{}
	for sequence := range int64(recordCount) {
		shares[string(generator.buildRecord(sequence).Key)] += 1.0 / recordCount
	}
	// The share of rank k is k^-1.1 / 8.07.
	require.InEpsilon(t, 0.1239, shares["key-0"], 0.03)
	require.InEpsilon(t, 0.0098, shares["key-9"], 0.1)
}

func TestCountDueBeforeInvertsGetDueTime(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := schedule{recordsPerSecond: rapid.Int64Range(1, maxRecordsPerSecond).Draw(t, "recordsPerSecond")}
		if rapid.Bool().Draw(t, "hasBursts") {
			s.burstInterval = time.Duration(rapid.Int64Range(1, int64(time.Hour)).Draw(t, "burstInterval"))
			s.burstLength = time.Duration(rapid.Int64Range(0, int64(s.burstInterval)).Draw(t, "burstLength"))
			require.LessOrEqual(t, s.getDueTime(rapid.Int64Range(0, 1e6).Draw(t, "sequence"))%s.burstInterval, s.burstLength)
		}
		elapsed := time.Duration(rapid.Int64Range(1, int64(2*maxDuration)).Draw(t, "elapsed"))
		count := s.countDueBefore(elapsed)
		require.Less(t, s.getDueTime(count-1), elapsed)
		require.GreaterOrEqual(t, s.getDueTime(count), elapsed)
	})
}

func TestSharesOfARunWithSkippedKeysHaveItsRate(t *testing.T) {
	const skippedKeyCount, recordsPerSecond = 60, 600_000
	var totalRate int64
	for number := 1; number <= 2; number++ {
		w := newTestWorkload()
		w.recordsPerSecond = recordsPerSecond
		require.NoError(t, w.restrictKeys(Share{Number: number, Count: 2}, skippedKeyCount))
		require.NotContains(t, w.isKeyExcluded[:skippedKeyCount], false)
		totalRate += w.recordsPerSecond
	}
	require.InDelta(t, recordsPerSecond, totalRate, 1)
}
