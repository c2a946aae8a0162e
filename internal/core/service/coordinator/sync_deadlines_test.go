package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/service/coordinator"
)

func TestMemberThatSendsOnlyHeartbeatsLosesItsPartitions(t *testing.T) {
	for name, test := range map[string]struct {
		prepare  func(*fixture)
		expected error
	}{
		"no Sync": {func(*fixture) {}, coordinator.ErrUnknownMember},
		"Sync": {func(f *fixture) {
			f.requireResponse(coordinator.Request{Sender: newSender("b"), Sync: &coordinator.Sync{}})
		}, nil},
		"Sync, and a late Join in the next term": {func(f *fixture) {
			f.requireResponse(coordinator.Request{Sender: newSender("b"), Sync: &coordinator.Sync{}})
			f.WaitForLeader(f.shardID).Kill()
			f.requireResponse(newJoin("b"))
		}, nil},
	} {
		f := newFixture(t, 1, 3)
		f.formGroup()
		test.prepare(f)
		var err error
		startTime := f.Simulator.Now()
		for err == nil && f.Simulator.Now().Sub(startTime) < 2*rebalanceTimeout {
			f.Simulator.RunFor(time.Second)
			_, _ = f.executeWithRetries(newHeartbeat("a"))
			_, err = f.executeWithRetries(newHeartbeat("b"))
		}
		require.ErrorIs(t, err, test.expected, name)
		require.GreaterOrEqual(t, f.Simulator.Now().Sub(startTime), rebalanceTimeout-time.Second, name)
	}
}
