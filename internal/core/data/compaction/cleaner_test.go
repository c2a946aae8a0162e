package compaction

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/statemachine"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
)

// smallLimits needs several key maps for 100 keys, and several chunks for 10 batches.
var smallLimits = Limits{KeyMapBytes: 512, ReadBytes: 400, ChunkBytes: 300}

const passTime = 2 * time.Second

func TestTombstoneExpiresOnAnIdlePartitionWhichThenStaysIdle(t *testing.T) {
	l := newTestNode(t, 1, Limits{}).addLeader()
	l.appendSegment("a", "b", "a", "-b")
	l.appendBatch(recordbatchtest.Batch{Records: []recordbatchtest.Record{{Key: []byte("a"), Value: []byte("active")}}})
	l.simulator.RunFor(deleteRetention)
	require.Equal(t, []int64{2, 3, 4}, l.listOffsets())
	l.simulator.RunFor(2 * passTime)
	require.Equal(t, []int64{2, 4}, l.listOffsets())
	expected := l.service.GetStats()
	l.simulator.RunFor(3 * deleteRetention)
	require.Equal(t, expected, l.service.GetStats())
	require.Equal(t, partition.CleaningState{CleanedOffset: 4, ExpiredOffset: 4}, l.machine.GetCleaningState())
}

func TestLastRecordOfTheLogStaysUntilAnotherFollows(t *testing.T) {
	l := newTestNode(t, 1, Limits{}).addLeader()
	l.appendSegment("a", "b", "-a", "-b")
	l.simulator.RunFor(3 * deleteRetention)
	require.Equal(t, []int64{3}, l.listOffsets())
	require.EqualValues(t, 2, l.service.GetStats().PassCount)
	l.appendBatch(recordbatchtest.Batch{Records: []recordbatchtest.Record{{Key: []byte("c"), Value: []byte("active")}}})
	l.simulator.RunFor(passTime)
	require.Equal(t, []int64{4}, l.listOffsets())
}

func TestPassWaitsForTheDirtyRatioOrTheMaximumLag(t *testing.T) {
	l := newTestNode(t, 1, Limits{}).addLeader()
	l.policy.MinDirtyRatio, l.policy.MaxLagMillis = 0.5, time.Hour.Milliseconds()
	l.appendSegment(listKeys("k", 10)...)
	l.simulator.RunFor(passTime)
	l.appendSegment(listKeys("k", 6)...)
	l.simulator.RunFor(time.Minute)
	require.Len(t, l.listOffsets(), 16)
	l.appendSegment(listKeys("k", 6)...)
	l.simulator.RunFor(passTime)
	require.Len(t, l.listOffsets(), 10)

	l.appendSegment("k0")
	l.simulator.RunFor(time.Hour - time.Second)
	require.Len(t, l.listOffsets(), 11)
	l.simulator.RunFor(2 * passTime)
	require.Len(t, l.listOffsets(), 10)
}

func TestRecordsBelowTheMinimumLagNeitherGoNorSupersede(t *testing.T) {
	l := newTestNode(t, 1, Limits{}).addLeader()
	l.policy.MinLagMillis = time.Minute.Milliseconds()
	l.appendSegment("a", "a")
	l.simulator.RunFor(30 * time.Second)
	l.appendSegment("a")
	l.simulator.RunFor(45 * time.Second)
	require.Equal(t, []int64{1, 2}, l.listOffsets())
	l.simulator.RunFor(30 * time.Second)
	require.Equal(t, []int64{2}, l.listOffsets())
}

func TestSegmentWithoutRemovableRecordsIsNotReplicated(t *testing.T) {
	l := newTestNode(t, 1, Limits{}).addLeader()
	l.appendSegment(listKeys("static", 100)...)
	for range 200 {
		l.appendSegment("hot")
		l.simulator.RunFor(passTime)
	}
	segments := l.listSegments()
	require.Zero(t, segments[0].RewriteID)
	require.LessOrEqual(t, len(segments), 3)
	batches, err := recordbatch.Split(l.readBatches())
	require.NoError(t, err)
	require.LessOrEqual(t, len(batches), 103, "empty batches must merge")
}

func TestSmallSegmentsMergeWithinTheSizeAndTimeLimits(t *testing.T) {
	for name, test := range map[string]struct {
		policy             partition.Policy
		minCount, maxCount int
	}{
		"no limit":  {partition.Policy{}, 1, 7},
		"size":      {partition.Policy{SegmentBytes: 500}, 10, 20},
		"retention": {partition.Policy{RetentionTime: 40 * time.Second}, 10, 32},
	} {
		l := newTestNode(t, 1, Limits{}).addLeader()
		l.policy.Segments = test.policy
		for _, key := range listKeys("k", 64) {
			l.appendSegment(key)
			l.simulator.RunFor(passTime)
		}
		require.GreaterOrEqual(t, len(l.listSegments()), test.minCount, name)
		require.LessOrEqual(t, len(l.listSegments()), test.maxCount, name)
		require.Less(t, l.service.GetStats().WrittenBytes, uint64(7*len(l.readBatches())), name)
	}
}

func TestKeysBeyondOneMapAreReplicatedOnce(t *testing.T) {
	l := newTestNode(t, 1, smallLimits).addLeader()
	keys := listKeys("k", 80)
	l.appendSegment(keys...)
	l.appendSegment(keys...)
	l.simulator.RunFor(passTime)
	require.NoError(t, l.model.FindRemovable())
	require.EqualValues(t, 1, l.service.GetStats().PassCount)
	require.LessOrEqual(t, l.service.GetStats().WrittenBytes, uint64(len(l.readBatches())))
}

func TestEmptyBatchHasTheLowestEpochAndOneGeneration(t *testing.T) {
	l := newTestNode(t, 1, Limits{}).addLeader()
	recoveredTerm := raft.Generation(1).GetFirstTerm() + 1
	for _, l.term = range []raft.Term{1, 2, recoveredTerm, recoveredTerm + 1, recoveredTerm + 2} {
		l.appendSegment("a")
	}
	l.simulator.RunFor(passTime)
	batches, err := recordbatch.Split(l.readBatches())
	require.NoError(t, err)
	var actual [][2]int64
	for _, batch := range batches {
		actual = append(actual, [2]int64{recordbatch.Header(batch).GetBaseOffset(), int64(recordbatch.Header(batch).GetLeaderEpoch())})
	}
	epoch := int64(recoveredTerm.GetLeaderEpoch())
	require.Equal(t, [][2]int64{{0, 1}, {2, epoch}, {4, epoch + 2}}, actual)
}

func TestPolicyThatEndsBeforeItsConfirmationRemovesNothing(t *testing.T) {
	l := newTestNode(t, 1, smallLimits).addLeader()
	l.appendSegment(append(listKeys("k", 20), "k0")...)
	l.syncMetadata = func(done func(error)) {
		l.policy = Policy{}
		done(nil)
	}
	l.simulator.RunFor(2 * passTime)
	require.Len(t, l.listOffsets(), 21)
	require.Len(t, l.machine.TakeSnapshot().Files(), 1, "the staged file must go")
	require.Zero(t, l.service.GetStats().DueCount)
}

func TestPausedPassYieldsOnlyToAWaitingOne(t *testing.T) {
	node := newTestNode(t, 1, smallLimits)
	paused, other := node.addLeader(), node.addLeader()
	paused.appendSegment(append(listKeys("k", 20), "k0")...)
	paused.waitForStagedRewrite()
	paused.isPaused = true
	node.simulator.RunFor(time.Minute)
	require.Equal(t, 1, node.service.GetStats().DueCount)
	require.Zero(t, node.service.GetStats().InterruptedPassCount)
	other.appendSegment("a", "a")
	node.simulator.RunFor(passTime)
	require.NoError(t, other.model.FindRemovable())
	require.Error(t, paused.model.FindRemovable())
	paused.isPaused = false
	node.simulator.RunFor(2 * time.Minute)
	require.NoError(t, paused.model.FindRemovable())
}

func TestDamagedSegmentFailsEveryPassUntilItsRepair(t *testing.T) {
	node := newTestNode(t, 1, Limits{})
	damaged, other := node.addLeader(), node.addLeader()
	damaged.policy.IsEnabled = false
	damaged.appendSegment("a", "a")
	node.simulator.RunFor(time.Minute) // the segment leaves the memory
	path := "/1/" + damaged.listSegments()[0].GetFileName()
	require.NoError(t, node.disk.FlipBit(path, 150))
	damaged.policy.IsEnabled = true
	other.appendSegment("a", "a")
	node.simulator.RunFor(5 * passTime)
	require.Zero(t, damaged.commandCount)
	require.Greater(t, node.service.GetStats().FailedPassCount, uint64(1))
	require.NoError(t, other.model.FindRemovable())

	require.NoError(t, node.disk.FlipBit(path, 150))
	node.simulator.RunFor(passTime)
	require.NoError(t, damaged.model.FindRemovable())
}

func TestLeadershipThatEndsDuringACommitReleasesTheTurn(t *testing.T) {
	l := newTestNode(t, 1, smallLimits).addLeader()
	l.appendSegment(append(listKeys("k", 20), "k0")...)
	l.propose = func(command []byte, done func(statemachine.Result, error)) {
		l.runner.EndLeadership()
		done(l.applyCommand(command), nil)
	}
	l.waitForStagedRewrite()
	require.Zero(t, l.service.GetStats().DueCount)
}

// Commands whose outcome was unknown commit at any later time, or twice.
func TestRandomLogsKeepTheirTableUnderTrimsAndLateCommands(t *testing.T) {
	for seed := range uint64(45) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			l := newTestNode(t, seed, Limits{KeyMapBytes: 64 << (seed % 4), ReadBytes: 1000, ChunkBytes: 1000, ReportBytes: int64(seed / 30 * 500)}).addLeader()
			random, propose := l.simulator.NewRandom(), l.propose
			l.policy.Segments.SegmentBytes = 1 << (10 + seed%5)
			l.propose = func(command []byte, done func(statemachine.Result, error)) {
				if random.IntN(8) == 0 {
					l.loop.PostAfter(time.Duration(random.Int64N(int64(passTime))), func() { l.applyCommand(command) })
				}
				if random.IntN(12) == 0 {
					done(statemachine.Result{}, errcode.ErrUnknownOutcome)
				} else {
					propose(command, done)
				}
			}
			for range 60 {
				records := make([]recordbatchtest.Record, 1+random.IntN(8))
				for index := range records {
					key, value := fmt.Append(nil, random.IntN(60)>>random.IntN(4)), bytes.Repeat([]byte{byte(random.Uint32())}, random.IntN(50))
					records[index] = []recordbatchtest.Record{{Key: key}, {Value: value}, {Key: key, Value: value}}[min(random.IntN(12), 2)]
				}
				l.appendBatch(recordbatchtest.Batch{Records: records, Compression: recordbatch.Compression(random.IntN(5))})
				if random.IntN(3) == 0 {
					l.rollSegment()
				}
				if random.IntN(25) == 0 {
					l.applyCommand(partition.EncodeTrim(random.Int64N(l.model.GetEndOffset())/2, l.simulator.Now()))
				}
				l.simulator.RunFor(time.Duration(random.Int64N(int64(10*time.Second))) >> (4 * random.IntN(4)))
			}
			l.rollSegment()
			l.propose = propose
			l.simulator.RunFor(2 * deleteRetention)
			require.NoError(t, l.model.FindRemovable())
		})
	}
}
