package admin

import (
	"context"
	"fmt"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

// DashboardTopics is the content of GET /dashboard/topics. It is the knowledge of the
// answering node, so it costs no call and needs no controller leader.
type DashboardTopics struct {
	// Topics includes the internal ones.
	Topics     []Topic                           `json:"topics"`
	Partitions []DashboardPartition              `json:"partitions"`
	Nodes      map[identity.NodeID]DashboardNode `json:"nodes"`
}

// DashboardPartition is the placement of one group. An ID of 0 means none.
type DashboardPartition struct {
	Topic      string            `json:"topic"`
	Partition  int32             `json:"partition"`
	Term       uint64            `json:"term"`
	LeaderID   identity.NodeID   `json:"leader_id"`
	VoterIDs   []identity.NodeID `json:"voter_ids"`
	LearnerID  identity.NodeID   `json:"learner_id"`
	IsMoving   bool              `json:"moving"`
	IsCreating bool              `json:"creating"`
}

// DashboardNode describes a node to which a DashboardPartition refers.
type DashboardNode struct {
	Name   string `json:"name"`
	IsLive bool   `json:"live"`
}

func (s *dashboardService) newTopicsCollector() func(context.Context) (DashboardTopics, error) {
	return confirmDownNodes(s.collectTopics)
}

// confirmDownNodes applies confirmOutage to the nodes that were not down in the previous result. The calls
// of the returned function must not overlap.
func confirmDownNodes(collect func(context.Context) (DashboardTopics, error)) func(context.Context) (DashboardTopics, error) {
	var previous map[identity.NodeID]DashboardNode
	return func(ctx context.Context) (DashboardTopics, error) {
		content, err := confirmOutage(ctx, collect, func(content DashboardTopics) bool {
			for nodeID, node := range content.Nodes {
				if before, wasKnown := previous[nodeID]; !node.IsLive && (!wasKnown || before.IsLive) {
					return true
				}
			}
			return false
		})
		previous = content.Nodes
		return content, err
	}
}

func (s *dashboardService) collectTopics(context.Context) (DashboardTopics, error) {
	view := s.Core.Agent.GetView()
	if view == nil {
		return DashboardTopics{}, fmt.Errorf("node %q has no cluster metadata: %w", s.Name, errcode.ErrUnavailable)
	}
	return NewDashboardTopics(view, s.Core.Agent), nil
}

// NewDashboardTopics describes all topics and groups of view.
func NewDashboardTopics(view *metadata.View, soft controller.SoftState) DashboardTopics {
	content := DashboardTopics{Partitions: make([]DashboardPartition, 0, view.CountGroups()), Nodes: map[identity.NodeID]DashboardNode{}}
	for node := range view.Nodes() {
		content.Nodes[node.ID] = DashboardNode{Name: node.Name, IsLive: soft.IsLive(node.ID)}
	}
	for topic := range view.Topics() {
		content.Topics = append(content.Topics, describeTopic(view, topic))
	}
	for group := range view.Groups() {
		topic, _ := view.GetTopicByID(group.TopicID)
		leader := soft.GetLeader(group.ID)
		partition := DashboardPartition{
			Topic: topic.Name, Partition: group.Partition, Term: uint64(leader.Term), LearnerID: group.Move.Add.NodeID, IsMoving: group.IsMoving(),
			IsCreating: group.IsCreating,
		}
		if _, isMember := group.FindMember(leader.NodeID); isMember && !group.IsCreating && content.Nodes[leader.NodeID].IsLive {
			partition.LeaderID = leader.NodeID
		}
		for _, voter := range group.Voters {
			partition.VoterIDs = append(partition.VoterIDs, voter.NodeID)
		}
		content.Partitions = append(content.Partitions, partition)
	}
	return content
}
