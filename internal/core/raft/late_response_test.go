package raft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const lateResponseDelay = 5 * time.Second

// delayMessagesFrom delays what sender sends by lateResponseDelay, and counts its rejections.
func (c *cluster) delayMessagesFrom(sender *node) (rejectionCount *int) {
	route, rejectionCount := c.route, new(int)
	c.route = func(message *Message) {
		if message.From.NodeID != sender.id {
			route(message)
			return
		}
		if message.IsRejected {
			*rejectionCount++
		}
		c.deliverAfter(lateResponseDelay, message)
	}
	return rejectionCount
}

func TestRejectionCountDoesNotDependOnTheAppendRate(t *testing.T) {
	c := newCluster(t, 1, 4)
	c.createGroup(3)
	c.waitUntilIdle()
	leader, added := c.nodes[0], c.nodes[3]
	rejectionCount := c.delayMessagesFrom(added)
	c.move = Move{Version: 1, Add: c.issueMember(added)}
	added.createReplica(c.move.Add)
	leader.updateMove()
	for range 1_000 {
		leader.propose([]byte("x"))
		c.RunFor(10 * time.Millisecond)
	}
	c.waitUntilIdle()
	require.Equal(t, MoveCompleted, leader.group.GetCommittedConfiguration().MoveOutcome)
	require.LessOrEqual(t, *rejectionCount, 4, "a rejoin may span two sessions and must stay below 10")
}

func TestLostRejectionIsRepeated(t *testing.T) {
	c := newIdleCluster(t, 3)
	leader, follower := c.nodes[0], c.nodes[2]
	route, isAppendLost, isRejectionLost := c.route, false, false
	c.route = func(message *Message) {
		switch {
		case !isAppendLost && message.To == follower.member:
			isAppendLost = true
		case !isRejectionLost && message.IsRejected:
			isRejectionLost = true
		default:
			route(message)
		}
	}
	leader.propose([]byte("x"))
	c.RunFor(2 * c.limits.Retry.Max)
	require.True(t, isRejectionLost)
	require.Equal(t, leader.appliedIndex, follower.appliedIndex)
}

func TestTransferToLateFollowerRefusesNoProposal(t *testing.T) {
	c := newIdleCluster(t, 3)
	leader, target := c.nodes[0], c.nodes[2]
	c.delayMessagesFrom(target)
	leader.propose([]byte("x"))
	require.True(t, leader.transferLeadership(target))
	expectedIndex := leader.group.GetLastIndex() + 100
	for range 100 {
		leader.propose([]byte("x"))
		c.RunFor(10 * time.Millisecond)
	}
	require.Equal(t, expectedIndex, leader.group.GetCommitIndex())
}
