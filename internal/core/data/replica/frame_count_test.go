package replica_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/raft"
)

// countFrames counts the frames of messages that the nodes receive from now on.
func (f *fixture) countFrames() *int {
	frameCount := 0
	for _, node := range f.Nodes {
		interceptMessages(node, func(from identity.NodeID, payload []byte) {
			frameCount++
			node.Host.HandleMessages(from, payload)
		})
	}
	return &frameCount
}

// confirmReads returns how long ConfirmReads takes on the leader.
func (f *fixture) confirmReads(t *testing.T, reads []replica.Read) time.Duration {
	startTime, isDone := f.Simulator.Now(), false
	f.leader.Host.ConfirmReads(reads, coretest.RequestTimeout, func() { isDone = true })
	require.True(t, f.Simulator.RunUntil(coretest.Timeout, func() bool { return isDone }))
	return f.Simulator.Now().Sub(startTime)
}

func (f *fixture) startLongPoll(t *testing.T, offset int64) []replica.Read {
	reads := []replica.Read{{GroupID: f.groupID, IsLongPoll: true, Offset: offset}}
	f.confirmReads(t, reads)
	require.NotZero(t, reads[0].PendingRound)
	return reads
}

func TestTailingReaderAndCommitIndexNeedNoFrames(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const appendCount = 50
		f.Simulator.RunFor(time.Second)
		frameCount := f.countFrames()
		for offset := range int64(appendCount) {
			reads := f.startLongPoll(t, offset)
			f.Simulator.RunFor(45 * time.Millisecond)
			require.NoError(t, f.leader.Append(f.groupID, "value").Err)
			require.Less(t, f.confirmReads(t, reads), 200*time.Microsecond, "the confirmation took a round trip")
			require.NoError(t, reads[0].Err)
			require.Zero(t, reads[0].PendingRound)
		}
		// An announcement and its response can each leave with a heartbeat, of which there is one in four appends.
		require.LessOrEqual(t, *frameCount, appendCount*10)

		f.Simulator.RunFor(500 * time.Millisecond)
		for _, node := range f.followers {
			require.Len(t, f.readValues(node), appendCount)
		}
	})
}

func TestAppendAlsoConfirmsTheLongPollsOfGroupsWithOtherFollowers(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		narrowIDs := f.CreateTopic("narrow", 2*len(f.Nodes), metadata.TopicSettings{ReplicaCount: 2}).Groups
		f.WaitUntilBalanced()
		f.Simulator.RunFor(time.Second)
		f.leader = f.WaitForLeader(f.groupID)
		narrowID := narrowIDs[slices.IndexFunc(narrowIDs, func(id identity.GroupID) bool { return f.FindLeader(id) == f.leader })]

		reads := f.startLongPoll(t, 0) // it needs two peers, and the append goes to one
		require.NoError(t, f.leader.Append(narrowID, "value").Err)
		f.Simulator.RunFor(time.Millisecond)
		require.Less(t, f.confirmReads(t, reads), 200*time.Microsecond, "the confirmation took a round trip")
		require.NoError(t, reads[0].Err)
	})
}

func TestLongPollOnADeposedLeaderIsNotConfirmedByEarlierProbes(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.leader.ConfirmRead(f.groupID).Err)
		require.NoError(t, f.deposeLeader().Append(f.groupID, "committed").Err)
		for _, node := range f.Nodes {
			filterMessages(node, func(message *raft.Message) bool { return message.GroupID != f.groupID })
		}
		reads := f.startLongPoll(t, 0)
		f.confirmReads(t, reads)
		require.Error(t, reads[0].Err)
	})
}

func TestReadProbesOnlyAQuorumUntilThatIsLate(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.Simulator.RunFor(time.Second)
		var probed []*coretest.Node
		for _, node := range f.followers {
			filterMessages(node, func(message *raft.Message) bool {
				if message.Kind == raft.MessageReadProbe {
					probed = append(probed, node)
				}
				return true
			})
		}
		require.NoError(t, f.leader.ConfirmRead(f.groupID).Err)
		require.Len(t, probed, 2)

		for _, node := range probed {
			dropMessages(node)
		}
		reads := []replica.Read{{GroupID: f.groupID}}
		require.Less(t, f.confirmReads(t, reads), 10*time.Millisecond)
		require.NoError(t, reads[0].Err)
	})
}

func TestUrgentReadWaitsForNoBatchAndNoDisk(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for _, node := range f.Nodes {
			node.DelayQueues(100*time.Millisecond, "wal-writer")
		}
		startTime := f.Simulator.Now()
		require.NoError(t, f.leader.Append(f.groupID, "slow").Err)
		require.GreaterOrEqual(t, f.Simulator.Now().Sub(startTime), 100*time.Millisecond)
		for range 3 { // the first shares its iteration with a batch, and the others find one in flight
			f.startAppend(f.leader, "value", nil)
			reads := []replica.Read{{GroupID: f.groupID, IsUrgent: true}}
			require.Less(t, f.confirmReads(t, reads), 1500*time.Microsecond)
			require.NoError(t, reads[0].Err)
		}
	})
}
