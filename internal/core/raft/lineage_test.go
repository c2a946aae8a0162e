package raft

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDelayedEndOfRecoveryDoesNotClearTheFlagOfASupersededLineage(t *testing.T) {
	c := newIdleCluster(t, 3)
	follower, deliver := c.nodes[2], c.route
	var delayed *Message
	c.route = func(message *Message) {
		if message.EndsRecovery {
			delayed = message
		} else {
			deliver(message)
		}
	}
	follower.stop()
	follower.switchCopy()
	follower.start()
	require.True(t, c.RunUntil(convergenceTimeout, func() bool { return delayed != nil }))

	checkpoint := c.nodes[0].group.CaptureState().Checkpoint
	checkpoint.Position.Index++
	checkpoint.Recoveries = []Recovery{{ReplicaID: follower.member.ReplicaID, LineageID: follower.otherCopy.lineageID, Position: checkpoint.Position}}
	follower.group.Install(checkpoint, c.Now())
	require.False(t, follower.group.Step(delayed, c.Now()))
	require.True(t, follower.group.CaptureState().HardState.IsRecovering)
}

func TestRecoveryEncodingExtendsThatOfAReleaseWithoutLineages(t *testing.T) {
	earlier := Recovery{ReplicaID: 1, ExemptBootID: 2, Position: Position{Index: 3, Term: 4}}
	current := earlier
	current.LineageID = 5
	encodings := map[Recovery][]byte{}
	for _, expected := range []Recovery{earlier, current} {
		encoded, err := expected.MarshalBinary()
		require.NoError(t, err)
		var actual Recovery
		require.NoError(t, actual.UnmarshalBinary(encoded))
		require.Equal(t, expected, actual)
		encodings[expected] = encoded
	}
	require.Equal(t, encodings[earlier], encodings[current][:32])
	require.Error(t, new(Recovery).UnmarshalBinary(encodings[earlier][:31]))
}
