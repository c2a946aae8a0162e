package kafka

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/data/replica"
)

func TestProducerLeavesANodeThatLosesResponsesWithoutATimeout(t *testing.T) {
	t.Parallel()
	var isLosing atomic.Bool
	h := newHarness(t, Config{ListNodesThatLoseResponses: func() []identity.NodeID {
		if isLosing.Load() {
			return []identity.NodeID{2}
		}
		return nil
	}})
	groupID, ctx := h.createTopic("events", 2).Groups[1], newTestContext(t)
	setLeader := func(leader replica.Leader) {
		h.cluster.updateState(func(state *clusterState) { state.leaders[groupID] = leader })
	}
	setLeader(replica.Leader{NodeID: 2, Term: initialTerm})
	client := h.newClient(kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.ProduceRequestTimeout(time.Hour), kgo.MetadataMinAge(10*time.Millisecond))
	h.runOnLoop(func() { h.replicas.areResultsHeld = true })
	defer h.runOnLoop(h.replicas.releaseResults)
	pending, finish := context.WithCancelCause(ctx)
	client.Produce(ctx, &kgo.Record{Topic: "events", Partition: 1}, func(_ *kgo.Record, err error) { finish(err) })
	h.waitUntil("the request is unanswered", func() bool { return len(h.replicas.heldResults) == 1 })
	h.runOnLoop(func() { h.replicas.areResultsHeld = false })

	setLeader(replica.Leader{NodeID: localNodeID, Term: initialTerm + 1})
	isLosing.Store(true)
	for pending.Err() == nil {
		require.NoError(t, client.ProduceSync(ctx, &kgo.Record{Topic: "events"}).FirstErr())
	}
	require.ErrorIs(t, context.Cause(pending), context.Canceled)
	require.EqualValues(t, 1, h.server.GetStats().ProduceErrorCount)
}

func TestNodeThatLosesResponsesIsOmittedOnlyForAWhile(t *testing.T) {
	brokers, now := &unusableBrokers{Cluster: newHarness(t, Config{}).cluster}, time.Now()
	for _, step := range []struct {
		elapsed   time.Duration
		losingIDs []identity.NodeID
		isOmitted bool
	}{{0, []identity.NodeID{2}, true}, {maxOmissionTime, []identity.NodeID{2}, false}, {0, nil, false}, {0, []identity.NodeID{2}, true}} {
		now = now.Add(step.elapsed)
		version, wasOmitted := brokers.GetSoftVersion(), brokers.IsDeparting(2)
		brokers.updateOmission(step.losingIDs, now)
		require.Equal(t, step.isOmitted, brokers.IsDeparting(2))
		require.Equal(t, step.isOmitted != wasOmitted, brokers.GetSoftVersion() != version)
	}
}
