package raft

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// interceptMessage runs c until a message of the given kind is sent, and returns it undelivered.
func interceptMessage(t *testing.T, c *cluster, kind MessageKind) *Message {
	var intercepted *Message
	route := c.route
	c.route = func(message *Message) {
		if message.Kind == kind && intercepted == nil {
			intercepted = message
		} else {
			route(message)
		}
	}
	require.True(t, c.RunUntil(time.Second, func() bool { return intercepted != nil }))
	return intercepted
}

// requireDropped delivers message and checks that it has no effect.
func requireDropped(t *testing.T, c *cluster, message *Message, expectsStale bool) {
	g := c.getNode(message.To.NodeID).group
	var output Output
	g.TakeOutput(c.Now(), &output)
	expected := c.String()
	require.Equal(t, expectsStale, g.Step(message, c.Now()))
	g.TakeOutput(c.Now(), &output)
	require.Equal(t, expected, c.String())
	require.Empty(t, output.Messages)
	require.Zero(t, output.Write)
}

func TestOneStaleIdentityDropsMessageBeforeItsTermApplies(t *testing.T) {
	changes := map[string]func(*Message){
		"GroupID":        func(m *Message) { m.GroupID++ },
		"To.ReplicaID":   func(m *Message) { m.To.ReplicaID += 10 },
		"From.ReplicaID": func(m *Message) { m.From.ReplicaID += 10 },
		"ToBootID":       func(m *Message) { m.ToBootID++ },
		"FromBootID":     func(m *Message) { m.FromBootID++ },
		"SessionID":      func(m *Message) { m.SessionID-- },
	}
	for kind, fields := range map[MessageKind][]string{
		MessageAppend:         {"SessionID"},
		MessageTimeoutNow:     {"SessionID"},
		MessageAppendResponse: {"SessionID", "From.ReplicaID"},
		MessageVote:           nil,
		MessageVoteResponse:   {"SessionID", "From.ReplicaID"},
	} {
		for _, field := range append(fields, "GroupID", "To.ReplicaID", "ToBootID", "FromBootID") {
			t.Run(messageKindNames[kind]+"/"+field, func(t *testing.T) {
				c := newIdleCluster(t, 3)
				require.True(t, c.nodes[0].propose([]byte("x")) && c.nodes[0].transferLeadership(c.nodes[1]))
				message := interceptMessage(t, c, kind)
				changes[field](message)
				// A follower compares sessions within a term only.
				if !kind.isAppend() || field != "SessionID" {
					message.Term += 5
				}
				requireDropped(t, c, message, kind != MessageVoteResponse || field != "SessionID")
			})
		}
	}
}

func TestMalformedAppendHasNoEffect(t *testing.T) {
	for name, change := range map[string]func(*Message){
		"unknown kind":          func(m *Message) { m.Kind, m.Term = 99, 9 },
		"overflowing term":      func(m *Message) { m.Term = math.MaxUint64 },
		"no previous entry":     func(m *Message) { m.Position, m.Entries = Position{}, nil },
		"index gap":             func(m *Message) { m.Entries[0].Index++ },
		"entry of a later term": func(m *Message) { m.Entries[0].Term++ },
		"decreasing terms":      func(m *Message) { m.Entries[0].Term-- },
		"invalid configuration": func(m *Message) { m.Entries[0].Kind = EntryConfiguration },
	} {
		t.Run(name, func(t *testing.T) {
			c := newIdleCluster(t, 3)
			c.nodes[0].propose([]byte("x"))
			message := interceptMessage(t, c, MessageAppend)
			change(message)
			requireDropped(t, c, message, false)
		})
	}
}

func TestVoteIsNotRepeatedForLaterBootOfCandidate(t *testing.T) {
	c := newIdleCluster(t, 3)
	c.nodes[0].stop()
	request, voter := interceptMessage(t, c, MessageVote), c.nodes[2]
	for range 2 {
		voter.receive(request)
		require.False(t, interceptMessage(t, c, MessageVoteResponse).IsRejected)
	}

	// The candidate may have led this term and then restarted on an old disk.
	request.FromBootID++
	voter.peerBootIDs[request.From.NodeID] = request.FromBootID
	voter.receive(request)
	require.True(t, interceptMessage(t, c, MessageVoteResponse).IsRejected)
}

func TestElectionSucceedsWhenLatencyExceedsInitialTimeouts(t *testing.T) {
	c := newIdleCluster(t, 5)
	c.getLatency = func() time.Duration { return 500 * time.Millisecond }
	c.route = func(message *Message) { c.deliverAfter(400*time.Millisecond, message) }
	c.nodes[0].stop()
	c.waitUntilIdle()
	require.NotNil(t, c.findLeader())
}
