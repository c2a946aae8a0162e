package forward_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/core/coretest"
	"github.com/churnlog/churnlog/internal/core/data/replica"
	"github.com/churnlog/churnlog/internal/core/peer/network"
	"github.com/churnlog/churnlog/internal/core/peer/transport"
	"github.com/churnlog/churnlog/internal/core/service/forward"
	"github.com/churnlog/churnlog/internal/core/storage/recordbatch/recordbatchtest"
)

// The message kinds as released nodes send them.
const (
	kindPropose = iota + 1
	kindRead
	kindWatch
	kindCancel
	kindMethod
	kindResponse
)

// fields is a document, by field number.
type fields = map[int]any

func encodeMessage(kind byte, document any, command []byte) []byte {
	const callID = 1
	return codec.AppendBytes(codec.AppendBytes([]byte{kind, callID}, codec.Marshal(document)), command)
}

// frameHandler is a network.Handler that ignores the close.
type frameHandler func(frame []byte)

func (h frameHandler) HandleFrame(frame []byte) { h(frame) }
func (frameHandler) HandleClose(error)          {}

func (f *fixture) dialNode(node *coretest.Node) network.Conn {
	conn, err := f.outsider.Transport.DialForwarding(node.Agent.GetNodeID(), frameHandler(func([]byte) {}), func() {})
	require.NoError(f.t, err)
	return conn
}

func TestProposalSentBeforeARefusalArrivedIsRefusedByTheNewLeader(t *testing.T) {
	f := newFixture(t, 1, 2)
	successor := f.followers[0]
	conn := f.dialNode(successor)
	sendAppend := func(value string, responseCount int) {
		command := f.NewAppend(f.groupID, recordbatchtest.EncodeValues(value)).Command
		conn.Send(encodeMessage(kindPropose, fields{1: f.groupID, 2: time.Second, 3: responseCount}, command))
		f.Simulator.RunFor(50 * time.Millisecond)
	}
	sendAppend("refused by a follower", 0)
	f.leader.HandOverLeadership()
	require.Same(t, successor, f.WaitForLeader(f.groupID))
	sendAppend("would overtake the first", 0)
	sendAppend("would overtake the second", 1)
	sendAppend("accepted", 3)
	records := successor.ReadRecords(f.groupID)
	require.Len(t, records, 1)
	require.Equal(t, "accepted", string(records[0].Value))
}

// FuzzRequestFrame checks that a leader keeps serving, and leaks nothing, after any frame. Group 2 is the partition.
func FuzzRequestFrame(f *testing.F) {
	f.Add(encodeMessage(kindPropose, fields{1: 2, 2: time.Second, 3: 1, 4: true}, []byte("command")))
	f.Add(encodeMessage(kindRead, fields{1: []fields{{1: 2, 2: 0, 3: 100, 4: 5}}, 2: 100}, nil))
	f.Add(encodeMessage(kindWatch, []fields{{1: 2, 2: replica.Leader{NodeID: 1, Term: 2}, 3: 9}}, nil))
	f.Add(encodeMessage(kindCancel, nil, nil))
	f.Add(encodeMessage(kindMethod, "name", codec.Marshal(fields{})))
	f.Fuzz(func(t *testing.T, frame []byte) {
		cluster := newFixture(t, 1, 1)
		require.NoError(t, cluster.leader.Append(cluster.groupID, "value").Err)
		cluster.dialNode(cluster.leader).Send(frame)
		cluster.Simulator.RunFor(50 * time.Millisecond)
		proposal, _ := cluster.appendOnce(cluster.outsider)
		require.NoError(t, proposal.Err)
		cluster.waitUntilStateless()
	})
}

// FuzzResponseFrame checks that every request gets an outcome, whatever the leader answers.
func FuzzResponseFrame(f *testing.F) {
	leader := replica.Leader{NodeID: 1, Term: 9}
	f.Add(encodeMessage(kindResponse, fields{1: leader, 2: errcode.ErrNotLeader, 3: 7, 4: errcode.ErrInternal}, nil), false)
	f.Add(encodeMessage(kindResponse, []fields{{1: leader, 3: 4, 5: 1, 6: recordbatchtest.EncodeValues("value")}}, nil), true)
	f.Fuzz(func(t *testing.T, frame []byte, isRead bool) {
		cluster := newFixture(t, 1, 1)
		cluster.leader.Transport.HandleForwarding(func(conn transport.ForwardingConn) network.Handler {
			conn.Send(frame)
			return frameHandler(func([]byte) {})
		})
		if isRead {
			cluster.readOnce(cluster.outsider, forward.Query{MaxBytes: 100})
		} else {
			cluster.appendOnce(cluster.outsider)
		}
		cluster.waitUntilStateless()
	})
}
