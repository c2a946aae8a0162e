package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
)

// A node is wiped and re-added under its name while the acknowledgements of its
// earlier incarnation are 2 to 5 seconds late. They arrive on the new incarnation's
// link, as they would on a transport that routes by name, and in the same term.
func TestLateAcknowledgementsOfAnEarlierIncarnationAreDropped(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		rebuilt := f.followers[0]
		if rebuilt == f.FindLeader(identity.ControllerGroupID) {
			rebuilt = f.followers[1]
		}
		oldNodeID, oldStatus := rebuilt.Agent.GetNodeID(), f.getStatus(rebuilt)
		var delayedCount, afterRejoinCount uint64
		interceptMessages(f.leader, func(from identity.NodeID, payload []byte) {
			if from != oldNodeID {
				f.leader.Host.HandleMessages(from, payload)
				return
			}
			delayedCount++
			f.leader.Loop.PostAfter(2*time.Second+time.Duration(f.Random.Int64N(int64(3*time.Second))), func() {
				delayedCount--
				if replicaID := f.getStatus(rebuilt).ReplicaID; replicaID > oldStatus.ReplicaID {
					afterRejoinCount++
					staleCount := f.leader.Host.GetStats().StaleMessageCount
					f.leader.Host.HandleMessages(rebuilt.Agent.GetNodeID(), payload)
					require.Greater(t, f.leader.Host.GetStats().StaleMessageCount, staleCount)
				}
			})
		})
		var expected []string
		for range 50 {
			expected = append(expected, "value")
			require.NoError(t, f.leader.Append(f.groupID, "value").Err)
		}
		rebuilt.Kill()
		rebuilt.Wipe()
		rebuilt.Start()
		f.WaitUntil("every delayed acknowledgement has arrived", func() bool { return delayedCount == 0 })
		f.WaitUntilHealthy()

		require.Positive(t, afterRejoinCount)
		require.Equal(t, oldStatus.Term, f.getStatus(rebuilt).Term)
		require.Equal(t, expected, f.readValues(rebuilt))
	})
}
