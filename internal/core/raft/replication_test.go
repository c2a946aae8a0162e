package raft

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/codec"
)

func TestFlowControlBoundsMessagesAndUnsyncedBytes(t *testing.T) {
	const entryBytes = 1000
	c := newIdleCluster(t, 3)
	c.limits.MaxMessageBytes, c.limits.MaxInflightBytes = 3*entryBytes, 9*entryBytes
	leader, stalled := c.nodes[0], c.nodes[2]
	var entryCounts []int
	c.route = func(message *Message) {
		if message.To == stalled.member && len(message.Entries) > 0 {
			entryCounts = append(entryCounts, len(message.Entries))
		}
		c.deliverAfter(time.Millisecond, message)
	}

	stalled.isDiskStalled = true
	for range 13 {
		leader.propose(make([]byte, entryBytes-entryOverheadBytes))
	}
	leader.propose(make([]byte, 20*entryBytes))
	c.RunFor(10 * time.Second)
	require.Equal(t, leader.group.GetLastIndex(), leader.group.GetCommitIndex())
	require.Equal(t, []int{3, 3, 3}, entryCounts)

	stalled.isDiskStalled = false
	stalled.syncWrites(stalled.group.writes.lastSequence)
	c.waitUntilIdle()
	require.Equal(t, []int{3, 3, 3, 3, 1, 1}, entryCounts)
}

func TestRepeatedRejectionsBackOff(t *testing.T) {
	c := newIdleCluster(t, 3)
	leader, overloaded := c.nodes[0], c.nodes[2]
	droppedCount := 0
	route := c.route
	c.route = func(message *Message) {
		if message.To == overloaded.member && len(message.Entries) > 0 {
			droppedCount++
		} else {
			route(message)
		}
	}
	// Each read round is an empty append that the follower rejects.
	leader.propose([]byte("x"))
	for range 10_000 {
		leader.startRead()
		c.RunFor(time.Millisecond)
	}
	require.Less(t, droppedCount, 25)

	c.route = route
	for range 2_000 {
		leader.startRead()
		c.RunFor(time.Millisecond)
	}
	require.Equal(t, leader.appliedIndex, overloaded.appliedIndex, "reads must not prolong the pause")
}

func TestLaggingReplicaIsNoTransferTarget(t *testing.T) {
	c := newIdleCluster(t, 3)
	c.nodes[2].isDiskStalled = true
	c.nodes[0].propose(make([]byte, c.limits.MaxLagBytes))
	c.RunFor(10 * time.Millisecond)
	require.False(t, c.nodes[0].transferLeadership(c.nodes[2]))
	require.True(t, c.nodes[0].transferLeadership(c.nodes[1]))
}

func TestStateDoesNotGrowWithPastMoves(t *testing.T) {
	c := newCluster(t, 1, 4)
	c.createGroup(3)
	leader, removed, added := c.nodes[0], c.nodes[2], c.nodes[3]
	for range 300 {
		c.move = Move{Version: c.move.Version + 1, Add: c.issueMember(added), Remove: removed.member}
		added.createReplica(c.move.Add)
		leader.updateMove()
		c.RunFor(50 * time.Millisecond)
		removed.deleteReplica()
		removed, added = added, removed
	}
	c.waitUntilIdle()
	g := leader.group
	g.Compact(g.GetLastIndex())
	require.EqualValues(t, 300, g.GetCommittedConfiguration().MoveVersion)
	require.True(t, g.GetCommittedConfiguration().Equal(removed.group.GetConfiguration()))
	require.Zero(t, g.GetLogBytes())
	require.Zero(t, cap(g.log.entries))
	require.Len(t, g.log.configurations, 1)
	require.Len(t, g.leadership.followers, 2)
}

// pipeline exchanges the messages of an idle cluster directly, so that only the
// package's own work is measured.
type pipeline struct {
	nodes   []*node
	now     time.Time
	command []byte
	output  Output
	gather  codec.Gather
	message Message
}

func newPipeline(t testing.TB) *pipeline {
	c := newIdleCluster(t, 5)
	return &pipeline{nodes: c.nodes, now: c.Now(), command: make([]byte, 256)} // small enough to be copied to gather.Tail
}

// runRoundTrip proposes entryCount commands, starts a read, and passes one encoded
// message to each follower and back.
func (p *pipeline) runRoundTrip(entryCount int) {
	const retainedEntryCount = 64
	leader := p.nodes[0].group
	for range entryCount {
		leader.Propose(p.command)
	}
	leader.StartRead(p.now)
	for _, n := range p.nodes {
		n.group.AcknowledgeWrite(n.group.writes.lastSequence, p.now)
		n.group.TakeOutput(p.now, &p.output)
		for index := range p.output.Messages {
			p.deliver(&p.output.Messages[index])
		}
		if n.group.appliedIndex > n.group.log.base.Index+4*retainedEntryCount {
			n.group.Compact(n.group.appliedIndex - retainedEntryCount)
		}
	}
}

// deliver overwrites the data of earlier entries, which nothing here reads.
func (p *pipeline) deliver(message *Message) {
	p.gather.Tail = p.gather.Tail[:0]
	AppendMessage(&p.gather, message)
	reader := codec.NewReader(p.gather.Tail)
	ReadMessage(&reader, &p.message)
	p.message.From, p.message.To = message.From, message.To
	p.nodes[message.To.NodeID-1].group.Step(&p.message, p.now)
}

func TestSteadyStateDoesNotAllocate(t *testing.T) {
	// AllocsPerRun rounds its average down, which hides the few allocations of the runtime itself.
	const runCount, roundTripCount = 20, 600
	p := newPipeline(t)
	var matchIndex Index
	require.Zero(t, testing.AllocsPerRun(runCount, func() {
		for range roundTripCount {
			p.runRoundTrip(1)
			for status := range p.nodes[0].group.Followers() {
				matchIndex = status.MatchIndex
			}
		}
	}))
	require.Greater(t, min(matchIndex, p.nodes[4].group.GetCommitIndex()), Index(roundTripCount))
}

// BenchmarkReplication measures the work of all five replicas for one round trip.
func BenchmarkReplication(b *testing.B) {
	for _, entryCount := range []int{0, 1, 16} {
		b.Run(fmt.Sprintf("entries=%d", entryCount), func(b *testing.B) {
			p := newPipeline(b)
			b.ReportAllocs()
			for b.Loop() {
				p.runRoundTrip(entryCount)
			}
		})
	}
}
