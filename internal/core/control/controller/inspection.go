package controller

import (
	"maps"
	"slices"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/data/catchup"
	"github.com/churnlog/churnlog/internal/core/peer/health"
	"github.com/churnlog/churnlog/internal/core/peer/transport"
	"github.com/churnlog/churnlog/internal/core/raft"
	"github.com/churnlog/churnlog/internal/core/storage"
)

// InspectMethod asks a node about some of the groups that it hosts. Unlike PollMethod,
// it names replicas, and its cost does not depend on the size of the cluster.
var InspectMethod = transport.Method[[]identity.GroupID, NodeInspection]{Name: "cluster.inspect"}

// NodeInspection is the response of InspectMethod.
type NodeInspection struct {
	// Groups has the requested groups of which the node is the serving leader.
	Groups    []GroupInspection  `cbor:"1,keyasint"`
	Transfers []catchup.Progress `cbor:"2,keyasint"`
	// IsDeparting means that the process is about to exit.
	IsDeparting bool              `cbor:"3,keyasint,omitempty"`
	DiskLevel   storage.DiskLevel `cbor:"4,keyasint,omitempty"`
	// Observation describes the links as of the response. It is nil from an earlier release.
	Observation *health.Observation `cbor:"5,keyasint,omitempty"`
	// AdvancingTargets is as in Report.
	AdvancingTargets []catchup.Progress `cbor:"31,keyasint,omitempty"`
}

// GroupInspection is a leader's description of its group.
type GroupInspection struct {
	GroupID   identity.GroupID `cbor:"1,keyasint"`
	Term      raft.Term        `cbor:"2,keyasint"`
	SizeBytes int64            `cbor:"3,keyasint"`
	// HealthyReplicaIDs are the members that are reachable, caught up and not recovering.
	HealthyReplicaIDs []identity.ReplicaID `cbor:"4,keyasint"`
}

// inspection merges the responses of all inspected nodes.
type inspection struct {
	hasAnswered map[identity.NodeID]bool
	nodes       map[identity.NodeID]NodeInspection
	// groups has, for each group whose leader answered, the description with the highest term.
	groups    map[identity.GroupID]GroupInspection
	transfers map[transferKey]catchup.Progress
	// advancingTargets has the groups whose move is past its transfer.
	advancingTargets map[identity.GroupID]catchup.Progress
}

func newInspection() inspection {
	return inspection{
		map[identity.NodeID]bool{},
		map[identity.NodeID]NodeInspection{},
		map[identity.GroupID]GroupInspection{},
		map[transferKey]catchup.Progress{},
		map[identity.GroupID]catchup.Progress{},
	}
}

type transferKey struct {
	groupID identity.GroupID
	nodeID  identity.NodeID // the receiver
}

// inspectGroups calls done with what the members of groups have answered after the call.
// It does not wait for those that are down or have failed.
func (c *Controller) inspectGroups(groups []metadata.Group, done func(inspection)) {
	requests := map[identity.NodeID][]identity.GroupID{}
	for _, group := range groups {
		for groupMember := range group.Members() {
			if m := c.members[groupMember.NodeID]; m != nil && m.isLive && !m.health.IsFailed() {
				requests[groupMember.NodeID] = append(requests[groupMember.NodeID], group.ID)
			}
		}
	}
	result := newInspection()
	sched.RunForEach(slices.Sorted(maps.Keys(requests)), func(_ int, nodeID identity.NodeID, finish func()) {
		InspectMethod.Call(c.config.Transport, nodeID, requests[nodeID], pollTimeout, func(response NodeInspection, err error) {
			if m := c.members[nodeID]; err == nil && m != nil {
				// A node of an earlier release sends neither field.
				response.IsDeparting = response.IsDeparting || c.config.SoftState.IsDeparting(nodeID)
				if m.disk.isFull(c.view) {
					response.DiskLevel = max(response.DiskLevel, storage.DiskFull)
				}
				result.recordResponse(nodeID, response)
			}
			finish()
		})
	}, func() { done(result) })
}

func (i inspection) recordResponse(nodeID identity.NodeID, response NodeInspection) {
	i.hasAnswered[nodeID], i.nodes[nodeID] = true, response
	for _, group := range response.Groups {
		if group.Term > i.groups[group.GroupID].Term {
			i.groups[group.GroupID] = group
		}
	}
	for _, target := range response.AdvancingTargets {
		i.advancingTargets[target.GroupID] = target
	}
	for _, transfer := range response.Transfers {
		i.transfers[transferKey{transfer.GroupID, nodeID}] = transfer
	}
}

func (i inspection) isHealthy(groupID identity.GroupID, member identity.Member) bool {
	return i.hasAnswered[member.NodeID] && slices.Contains(i.groups[groupID].HealthyReplicaIDs, member.ReplicaID)
}

// lacksLink reports whether the node of from has answered with an Observation in which its link to that of to does not work.
func (i inspection) lacksLink(from, to identity.Member) bool {
	observation := i.nodes[from.NodeID].Observation
	return from != to && observation != nil && !slices.Contains(observation.WorkingIDs, to.NodeID)
}

func (u DiskUsage) isFull(view *metadata.View) bool {
	return u.IsExhausted || u.TotalBytes > 0 && 100*u.UsedBytes >= int64(view.Settings.DiskLimitPercent)*u.TotalBytes
}
