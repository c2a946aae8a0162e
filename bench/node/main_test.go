//go:build linux

package main

import (
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
)

func TestWorkloadsAreMeasuredAndLeaveNoFile(t *testing.T) {
	binaryPath, directory := filepath.Join(t.TempDir(), "churnlog"), t.TempDir()
	buildOutput, err := exec.Command("go", "build", "-o", binaryPath, "../../cmd/churnlog").CombinedOutput()
	require.NoError(t, err, "%s", buildOutput)
	var output strings.Builder
	require.NoError(t, runBenchmark(t.Context(), []string{
		"--churnlog", binaryPath, "--dir", directory, "--cores=0", "--tls", "--readers=1", "--connections=2",
		"--workloads=commits,metadata,batches,hot", "--warm-up=0", "--duration=50ms", "--max-gb=0.02",
	}, &output))
	require.Regexp(t, `MB/s\n *commits( +[\d.]+){7}\n *metadata( +[\d.]+){7}\n *batches( +[\d.]+){7}\n *hot( +[\d.]+){7}\n$`, output.String())
	remaining, err := filepath.Glob(filepath.Join(directory, "*"))
	require.NoError(t, err)
	require.Empty(t, remaining)
}

func TestCheckDetectsEveryDifferenceFromTheAcknowledgedBatches(t *testing.T) {
	const recordCount = 2
	newBatch := func(producerID int64, sequence int32, baseOffset int64) []byte {
		batch := buildBatch(producerID, recordCount)
		setSequence(batch, sequence)
		recordbatch.Header(batch).SetBaseOffset(baseOffset)
		return batch
	}
	first, second := newBatch(7, 0, 0), newBatch(7, 2, 2)
	var acknowledged ledger
	for _, batch := range []recordbatch.Header{second, first} {
		acknowledged.addBatch(batch.GetBaseOffset(), batch.GetChecksum(), recordCount)
	}
	checkLog := func(batches ...[]byte) error {
		checker := partitionChecker{nextSequences: map[int64]int32{}}
		if _, err := checker.checkBatches(slices.Concat(batches...)); err != nil {
			return err
		}
		return compareLedgers(acknowledged, checker.ledger)
	}
	altered := slices.Clone(second)
	altered[len(altered)-2]++

	require.NoError(t, checkLog(first, second, newBatch(7, 4, 4)[:100]))
	require.ErrorContains(t, checkLog(first), "expected 4 records")
	require.ErrorContains(t, checkLog(first, newBatch(7, 2, 2)), "hash sum")
	require.ErrorContains(t, checkLog(second), "base offset is 2")
	require.ErrorContains(t, checkLog(first, altered), "checksum")
	require.ErrorContains(t, checkLog(first, newBatch(7, 0, 2)), "sequence of producer 7: expected 2, actual 0")
}
