package telemetry

import (
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/cluster"
	"github.com/churnlog/churnlog/internal/core/control/controller"
)

// observation is the state of one node at a tick.
type observation struct {
	nodeID identity.NodeID
	name   string
	state  string
	isLive bool
}

// observeNodes returns one observation per member, ordered by NodeID.
func observeNodes(agent *cluster.Agent) []observation {
	view := agent.GetView()
	observations := make([]observation, 0, view.CountNodes())
	for node := range view.Nodes() {
		state := controller.DescribeNodeState(view, node)
		observations = append(observations, observation{nodeID: node.ID, name: node.Name, state: state, isLive: agent.IsLive(node.ID)})
	}
	return observations
}

// listEvents returns the differences between two results of observeNodes. NodeIDs only
// increase, so the nodes that have joined are a suffix of current.
func listEvents(previous, current []observation, unixMillis int64) (events []Event) {
	addEvent := func(node observation, kind string) {
		events = append(events, Event{UnixMillis: unixMillis, Kind: kind, NodeID: node.nodeID, Name: node.name})
	}
	for _, before := range previous {
		if len(current) == 0 || current[0].nodeID != before.nodeID {
			addEvent(before, "retired")
			continue
		}
		after := current[0]
		current = current[1:]
		if before.isLive && !after.isLive {
			addEvent(after, "unreachable")
		} else if !before.isLive && after.isLive {
			addEvent(after, "reachable")
		}
		if after.state != before.state {
			addEvent(after, after.state)
		}
	}
	for _, joined := range current {
		addEvent(joined, "joined")
	}
	return events
}
