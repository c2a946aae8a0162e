package replicalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/core/raft"
)

func TestReplayedStateDoesNotAliasReadBuffer(t *testing.T) {
	checkpoint := raft.NewInitialCheckpoint(nil)
	entries := []raft.Entry{{Index: 2, Term: 1, Data: []byte("command")}}
	var buffer codec.Gather
	AppendRecord(&buffer, NewBaseRecord(1, &raft.State{}))
	AppendRecord(&buffer, &Record{
		Kind: KindWrite, ReplicaID: 1, MachineState: []byte("state"),
		Write: raft.Write{Checkpoint: &checkpoint, Entries: entries},
	})
	states := States{}
	require.NoError(t, states.ApplyRecords(0, buffer.Tail))
	clear(buffer.Tail)
	require.Equal(t, entries, states[1].Entries)
	require.Equal(t, []byte("state"), states[1].MachineState)
}
