package compaction

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
	"github.com/churnlog/churnlog/internal/core/storage/vfs/vfstest"
)

// appendUpdatedKeys appends keyCount keys twice, in segments of 50 records.
func (l *testLeader) appendUpdatedKeys(keyCount int) {
	for keys := range slices.Chunk(slices.Repeat(listKeys("k", keyCount), 2), 50) {
		var batch recordbatchtest.Batch
		for index, key := range keys {
			if batch.Records = append(batch.Records, recordbatchtest.Record{Key: []byte(key), Value: []byte("v")}); index%10 == 9 {
				l.appendBatch(batch)
				batch.Records = nil
			}
		}
		l.rollSegment()
	}
}

func (n *testNode) requireNoSpillFile() {
	names, err := n.disk.List(temporaryDirectory)
	require.NoError(n.t, err)
	require.Empty(n.t, names)
}

func TestReadsOfAPassAreLinearInTheKeyCount(t *testing.T) {
	for _, keyCount := range []int{100, 1000} { // 4 and 40 key maps
		l := newTestNode(t, 1, smallLimits).addLeader()
		l.appendUpdatedKeys(keyCount)
		logBytes := len(l.readBatches())
		l.simulator.RunFor(10 * passTime)
		require.NoError(t, l.model.FindRemovable())
		require.EqualValues(t, 1, l.service.GetStats().PassCount)
		require.Less(t, l.service.GetStats().ReadBytes, uint64(3*logBytes))
		l.requireNoSpillFile()
	}
}

func TestPassesFinishWithoutRoomForAllHashes(t *testing.T) {
	for name, limitRoom := range map[string]func(*testLeader){
		"no space":     func(l *testLeader) { l.disk.SetCapacity(1) },
		"little space": func(l *testLeader) { l.disk.SetCapacity(l.disk.CountBytes("/") + 16<<10) },
		"few marks":    func(l *testLeader) { l.service.config.Limits.KeyMapBytes = 64 },
		"failed writes": func(l *testLeader) {
			writeCount := 0
			l.disk.SetFault(func(operation vfstest.Operation, path string) error {
				if operation == vfstest.OperationWrite && strings.HasPrefix(path, temporaryDirectory) {
					if writeCount++; writeCount%100 == 0 {
						return syscall.ENOSPC
					}
				}
				return nil
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := newTestNode(t, 1, smallLimits).addLeader()
			l.appendUpdatedKeys(300)
			limitRoom(l)
			l.simulator.RunFor(10 * time.Minute)
			require.NoError(t, l.model.FindRemovable())
			require.Greater(t, l.service.GetStats().PassCount, uint64(1))
			require.Zero(t, l.service.GetStats().FailedPassCount)
			l.requireNoSpillFile()
		})
	}
}

func TestDamagedSpillFileFailsOnePassAndRemovesNothing(t *testing.T) {
	l := newTestNode(t, 1, smallLimits).addLeader()
	l.appendUpdatedKeys(300)
	path := temporaryDirectory + "/compaction-1"
	require.True(t, l.simulator.RunUntil(time.Minute, func() bool { return l.disk.CountBytes(path) > 0 }))
	require.NoError(t, l.disk.FlipBit(path, 12))
	l.simulator.RunFor(10 * passTime)
	require.EqualValues(t, 1, l.service.GetStats().FailedPassCount)
	require.NoError(t, l.model.FindRemovable())
	l.requireNoSpillFile()
}

// Each leadership ends after it has read a fifth of the log, which is less than the first phase of a whole pass.
func TestLeadershipsShorterThanAPassCompactTheWholeLog(t *testing.T) {
	for _, keyMapBytes := range []int{512, 1 << 20} {
		t.Run(fmt.Sprint(keyMapBytes), func(t *testing.T) {
			t.Parallel()
			l := newTestNode(t, 1, Limits{KeyMapBytes: keyMapBytes, ReadBytes: 200, ReportBytes: 400}).addLeader()
			l.policy.Segments.SegmentBytes = 1000
			l.appendUpdatedKeys(500)
			leadershipBytes := uint64(len(l.readBatches()) / 5)
			for l.model.FindRemovable() != nil || l.machine.GetCleaningState().Unfinished.IsUnfinished {
				cleanedOffset := l.machine.GetCleanedOffset()
				for range 30 { // 10 halvings, and the segments in fifths
					endBytes := l.service.GetStats().ReadBytes + leadershipBytes
					l.simulator.RunUntil(time.Minute, func() bool { return l.service.GetStats().ReadBytes >= endBytes })
					l.runner.EndLeadership()
				}
				require.Greater(t, l.machine.GetCleanedOffset(), cleanedOffset)
			}
			require.Greater(t, l.service.GetStats().InterruptedPassCount, uint64(5))
			require.Zero(t, l.disk.CountBytes(temporaryDirectory))
		})
	}
}

// No leader returns, so each starts the first phase again.
func TestLeadersWithoutARetainedPassCompactTheWholeLog(t *testing.T) {
	l := newTestNode(t, 1, Limits{ReadBytes: 200, ReportBytes: 400}).addLeader()
	l.policy.Segments.SegmentBytes = 1000
	l.appendUpdatedKeys(500)
	leadershipBytes := uint64(len(l.readBatches()) / 5)
	for count := 0; l.model.FindRemovable() != nil; count++ {
		require.Less(t, count, 300)
		endBytes := l.service.GetStats().ReadBytes + leadershipBytes
		l.simulator.RunUntil(time.Minute, func() bool { return l.service.GetStats().ReadBytes >= endBytes })
		l.runner.EndLeadership()
		l.simulator.RunFor(100 * time.Millisecond)
		l.service.closeRetained()
	}
}

// Three nodes lead in turn, each for less than the rewrite of one segment.
func TestRotatingLeadersFinishAPassWithoutRepeatingWork(t *testing.T) {
	for _, keyMapBytes := range []int{512, 1 << 20} {
		for seed := range uint64(5) {
			l := newTestNode(t, seed, Limits{KeyMapBytes: keyMapBytes, ReadBytes: 200, ChunkBytes: 100, ReportBytes: 400}).addLeader()
			l.policy.Segments.SegmentBytes = 4000
			l.appendUpdatedKeys(500)
			logBytes, random := uint64(len(l.readBatches())), l.simulator.NewRandom()
			var retained [3]*pass
			for index := 0; l.service.GetStats().PassCount == 0; index++ {
				require.Less(t, index, 500)
				l.service.retained, l.service.retainedExpiry = retained[index%3], l.loop.PostAfter(time.Hour, func() {})
				endBytes := l.service.GetStats().ReadBytes + 600 + random.Uint64N(600)
				l.simulator.RunUntil(time.Minute, func() bool { return l.service.GetStats().ReadBytes >= endBytes })
				l.runner.EndLeadership()
				l.simulator.RunUntil(time.Minute, func() bool { return l.service.retained != nil })
				retained[index%3] = l.service.retained
				l.service.retainedExpiry.Stop()
			}
			require.NoError(t, l.model.FindRemovable())
			lastRewriteID, _ := l.machine.GetLastRewriteID()
			require.LessOrEqual(t, int(lastRewriteID), len(l.listSegments()), "a rewrite was abandoned")
			require.Less(t, l.service.GetStats().ReadBytes, 7*logBytes)
		}
	}
}

func TestNextLeaderAbandonsTheChunksOfAnotherPolicy(t *testing.T) {
	for _, isPolicyChanged := range []bool{false, true} {
		l := newTestNode(t, 1, Limits{ReadBytes: 200, ChunkBytes: 100, ReportBytes: 400}).addLeader()
		l.appendUpdatedKeys(100)
		l.waitForStagedRewrite()
		l.runner.EndLeadership()
		expectedID := uint64(1)
		if isPolicyChanged {
			l.policy.MinLagMillis, expectedID = 1, 2
		}
		l.simulator.RunFor(10 * passTime)
		require.NoError(t, l.model.FindRemovable())
		require.Equal(t, expectedID, l.listSegments()[0].RewriteID)
	}
}

func TestInterruptedPassReleasesItsSpillFile(t *testing.T) {
	l := newTestNode(t, 1, smallLimits).addLeader()
	l.appendUpdatedKeys(300)
	require.True(t, l.simulator.RunUntil(time.Minute, func() bool { return l.disk.CountBytes(temporaryDirectory) > 0 }))
	l.policy.IsEnabled = false
	l.simulator.RunFor(retentionTime + time.Second)
	l.requireNoSpillFile()
}
