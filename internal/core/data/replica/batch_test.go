package replica_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/raft"
)

// startPause commits a batch of requestCount requests on a leader that is short of CPU time.
func (f *fixture) startPause(t *testing.T, requestCount int) {
	f.leader.BatchInterval = time.Second
	var last *pendingAppend
	for range requestCount {
		last = f.startAppend(f.leader, "early", nil)
	}
	require.NoError(t, f.waitForOutcome(last))
}

// isSentAtOnce reports whether a proposal of value leaves the leader without a pause.
func (f *fixture) isSentAtOnce(value string) bool {
	sentBytes := f.leader.Transport.GetStats().SentBytes
	f.startAppend(f.leader, value, nil)
	return f.Simulator.RunUntil(time.Millisecond, func() bool { return f.leader.Transport.GetStats().SentBytes > sentBytes })
}

func TestRequestsWaitForTheNextBatch(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.startPause(t, 20)
		require.False(t, f.isSentAtOnce("late"))
		f.Simulator.RunFor(40 * time.Millisecond)
		require.Contains(t, f.readValues(f.leader), "late")

		f.startPause(t, 20)
		probeCount, reads := f.leader.Host.GetStats().ReadProbeCount, []replica.Read{{GroupID: f.groupID}}
		f.leader.Host.ConfirmReads(reads, coretest.RequestTimeout, func() {})
		f.Simulator.RunFor(time.Millisecond)
		require.Equal(t, probeCount, f.leader.Host.GetStats().ReadProbeCount)
		f.Simulator.RunFor(40 * time.Millisecond)
		require.NotNil(t, reads[0].Machine)
	})
}

func TestSynchronousClientAndFullBatchDoNotWait(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.startPause(t, 1)
		require.True(t, f.isSentAtOnce("small"))
		f.startPause(t, 20)
		require.True(t, f.isSentAtOnce(strings.Repeat("v", largeValueBytes)))
	})
}

func TestAppendAndReadShareOneFrameEachWay(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.Simulator.RunFor(time.Second)
		frameCount := 0
		for _, node := range f.Nodes {
			interceptMessages(node, func(from identity.NodeID, payload []byte) {
				frameCount++
				node.Host.HandleMessages(from, payload)
			})
		}
		pending, reads := f.startAppend(f.leader, "value", nil), []replica.Read{{GroupID: f.groupID}}
		f.leader.Host.ConfirmReads(reads, coretest.RequestTimeout, func() {})
		f.Simulator.RunFor(raft.DefaultLimits().CommitDelay)
		require.True(t, pending.isDone)
		require.NotNil(t, reads[0].Machine)
		require.Equal(t, 2*len(f.followers), frameCount)
	})
}
