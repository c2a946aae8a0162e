package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/raft"
)

// isSentAtOnce reports whether a new proposal leaves the leader without waiting.
func (f *fixture) isSentAtOnce() (*pendingAppend, bool) {
	lastIndex := f.getStatus(f.leader).LastPosition.Index
	pending := f.startAppend(f.leader, "value", nil)
	return pending, f.Simulator.RunUntil(200*time.Microsecond, func() bool { return f.getStatus(f.leader).LastPosition.Index > lastIndex })
}

func (f *fixture) startRead() *replica.Read {
	reads := []replica.Read{{GroupID: f.groupID}}
	f.leader.Host.ConfirmReads(reads, coretest.RequestTimeout, func() {})
	return &reads[0]
}

func TestRequestsWaitForTheBatchInFlight(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.leader.SetDelay(time.Millisecond)
		require.NoError(t, f.leader.Append(f.groupID, "earlier").Err)
		first, _ := f.isSentAtOnce()
		probeCount, read := f.leader.Host.GetStats().ReadProbeCount, f.startRead()
		_, isSent := f.isSentAtOnce()
		require.False(t, isSent)
		require.Equal(t, probeCount, f.leader.Host.GetStats().ReadProbeCount)

		require.True(t, f.Simulator.RunUntil(time.Second, func() bool { return first.isDone }))
		status := f.getStatus(f.leader)
		require.Equal(t, status.AppliedIndex+1, status.LastPosition.Index, "the commit starts the next batch")
		require.Greater(t, f.leader.Host.GetStats().ReadProbeCount, probeCount)
		f.WaitUntil("the read is confirmed", func() bool { return read.Machine != nil })
	})
}

func TestSynchronousProducerNeverWaits(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for _, delay := range []time.Duration{0, time.Millisecond, 40 * time.Millisecond} {
			f.leader.SetDelay(delay)
			for range 10 {
				f.startRead()
				f.Simulator.RunFor(200 * time.Microsecond) // its probes are in flight
				pending, isSent := f.isSentAtOnce()
				require.True(t, isSent, "delay %s", delay)
				require.True(t, f.Simulator.RunUntil(time.Second, func() bool { return pending.isDone }))
			}
		}
	})
}

func TestAppendAndReadShareOneFrameEachWay(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.Simulator.RunFor(time.Second)
		frameCount := f.countFrames()
		pending, read := f.startAppend(f.leader, "value", nil), f.startRead()
		f.Simulator.RunFor(raft.DefaultLimits().CommitDelay)
		require.True(t, pending.isDone)
		require.NotNil(t, read.Machine)
		require.Equal(t, 2*len(f.followers), *frameCount)
	})
}
