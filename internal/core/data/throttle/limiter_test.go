package throttle_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/data/throttle"
	"github.com/churnlog/churnlog/internal/core/raft"
)

func TestLimitFollowsTheRequiredTargetAndEndsWithIt(t *testing.T) {
	const targetID = 7
	now, limiter := time.Unix(1000, 0), throttle.Limiter{}
	target := throttle.Target{FollowerStatus: raft.FollowerStatus{Member: identity.Member{ReplicaID: targetID, NodeID: 2}}, Benefits: true}
	reportRate := func(replicaID identity.ReplicaID, bytesPerSecond int64) int64 {
		limiter.HandleRequest(throttle.Request{Rate: &throttle.CatchUpRate{ReplicaID: replicaID, BytesPerSecond: bytesPerSecond}}, now)
		limiter.Update(targetID, target, now)
		return limiter.GetLimit(target)
	}
	limiter.MeasureRate(30e6, time.Second)
	limiter.Update(targetID, target, now)
	require.Zero(t, reportRate(targetID, 50e6), "the target outruns the producers")
	require.Zero(t, reportRate(targetID+1, 20e6))
	require.EqualValues(t, 10e6, reportRate(targetID, 20e6))

	for _, expected := range []int64{10e6, 7.5e6} {
		target.CatchUpMissCount++
		require.Equal(t, expected, reportRate(targetID, 20e6))
	}
	require.Zero(t, limiter.GetLimit(throttle.Target{FollowerStatus: target.FollowerStatus}), "the target does not benefit")

	target.IsHealthy = true
	limiter.Update(targetID, target, now.Add(time.Minute))
	require.Zero(t, limiter.GetLimit(target))

	require.Positive(t, reportRate(targetID, 20e6))
	limiter.Update(0, target, now)
	require.Zero(t, limiter.GetLimit(target), "the move is optional")
}
