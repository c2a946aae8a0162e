package controller

import (
	"fmt"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/peer/health"
)

// getHealth returns Healthy for a node that is down, of which nothing else is known.
func (m *member) getHealth() health.State {
	if !m.isLive {
		return health.Healthy
	}
	return m.health
}

// reviewHealth derives the health of all members from their latest reports.
func (c *Controller) reviewHealth() {
	members := make([]health.Member, 0, len(c.members))
	for node := range c.view.Nodes() {
		isNew := node.ID > c.initialLastNodeID && !c.members[node.ID].wasLive
		members = append(members, health.Member{ID: node.ID, Downtime: c.getDowntime(node.ID), IsNew: isNew})
	}
	if !c.health.UpdateStates(members, c.config.Loop.Now()) {
		return
	}
	for node := range c.view.Nodes() {
		m, state := c.members[node.ID], c.health.GetAssessment(node.ID).State
		if state != m.health && state > health.Unverified {
			c.config.Logger.Warn("a node is unhealthy",
				"target_name", node.Name, "target_node_id", node.ID, "health", state, "reason", c.explainHealth(node.ID))
		} else if state == health.Healthy && m.health > health.Unverified {
			c.config.Logger.Info("a node is healthy again", "target_name", node.Name, "target_node_id", node.ID)
		}
		m.health = state
	}
	c.config.OnVerdicts(c.health.ListVerdicts())
	c.requestPlan()
}

// explainHealth returns the evidence against a node as a clause, or "" if it is healthy.
func (c *Controller) explainHealth(nodeID identity.NodeID) string {
	assessment := c.health.GetAssessment(nodeID)
	namePeers := func(subject string) string {
		var peers findings
		for _, peerID := range assessment.FaultyPeerIDs {
			if peer, exists := c.view.GetNode(peerID); exists {
				peers.add("%s", peer.Name)
			}
		}
		if peers.count == 0 {
			return subject
		}
		return peers.describe(subject)[0]
	}
	switch assessment.State {
	case health.Unverified:
		return "it was down, and its links to its peers have yet to be confirmed"
	case health.Slow:
		return "it answers its peers much more slowly than other nodes do"
	case health.DiskSlow:
		return "its disk syncs much more slowly than those of other nodes"
	case health.LinkFaulty:
		if assessment.Symptom == health.LostResponses {
			return "its responses do not reach several Kafka clients; it leads again once one has received a response"
		}
		return namePeers("its link to one peer is down or delayed")
	case health.Flapping:
		return "most of its links, or those to its followers, fail and return repeatedly"
	case health.DiskFaulty:
		return "its disk cannot overwrite damaged files"
	case health.DiskStalled:
		return "its disk completes no write"
	case health.Disconnected:
		if assessment.Symptom == health.SilentSources {
			return namePeers("its copies have made no progress (check that it can receive large packets), and these sources are silent")
		}
		return namePeers("it has no link to live peers")
	case health.Delayed:
		return namePeers(fmt.Sprintf("round trips to its peers take over %s", health.MaxRoundTripTime))
	default:
		return ""
	}
}

// describeUnhealthyNodes returns a sentence for each of the first maxExamples unhealthy nodes.
func (s *survey) describeUnhealthyNodes(statuses []NodeStatus) []string {
	var unhealthy findings
	for _, status := range statuses {
		if node := s.nodes[status.ID]; node.health > health.Unverified {
			unhealthy.add("node %s (ID %d) is %s: %s", node.Name, node.ID, node.health, node.healthReason)
		}
	}
	if omittedCount := unhealthy.count - len(unhealthy.examples); omittedCount > 0 {
		return append(unhealthy.examples, fmt.Sprintf("further unhealthy nodes: %d", omittedCount))
	}
	return unhealthy.examples
}
