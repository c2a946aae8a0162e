package admin

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

// ErrIneligibleLeader marks a node that cannot become the leader of a partition.
var ErrIneligibleLeader = errcode.New("ineligible_leader", "a leader must be a live, active voter")

// TransferLeaderRequest is the body of POST /v1/topics/{name}/transfer-leader.
type TransferLeaderRequest struct {
	Partition *int32 `json:"partition"`
	// NodeSelector selects the new leader.
	NodeSelector
	// IsUnpinned lets rebalancing move the leader again.
	IsUnpinned bool `json:"unpin,omitempty"`
}

// TransferLeaderResult is the response to a TransferLeaderRequest.
type TransferLeaderResult struct {
	Topic        string          `json:"topic"`
	Partition    int32           `json:"partition"`
	Leader       string          `json:"leader"`
	LeaderNodeID identity.NodeID `json:"leader_node_id"`
	IsPinned     bool            `json:"pinned"`
}

// TransferLeader makes a node the preferred leader of a partition. Unless request.IsUnpinned,
// it returns once that node leads. Without a selector it chooses the node, once.
func (c *Client) TransferLeader(ctx context.Context, topicName string, request TransferLeaderRequest) (TransferLeaderResult, error) {
	var result TransferLeaderResult
	topic, err := c.GetTopic(ctx, topicName)
	if err != nil {
		return result, err
	}
	if err := checkPartitionIndex(*request.Partition, topic.Name, len(topic.Partitions)); err != nil {
		return result, err
	}
	if request.NodeSelector == (NodeSelector{}) {
		if request.NodeSelector, err = c.chooseLeader(ctx, topic.Partitions[*request.Partition], request.IsUnpinned); err != nil {
			return result, err
		}
	}
	path := formatTopicPath(topicName) + "/transfer-leader" + topic.formatQuery()
	if err := c.Call(ctx, newReversibleRequest(http.MethodPost, path, request), &result); err != nil || request.IsUnpinned {
		return result, err
	}
	_, err = c.waitForTopic(ctx, topic, func(topic Topic) error {
		if slices.ContainsFunc(topic.Partitions, func(p Partition) bool {
			return p.Partition == result.Partition && p.LeaderNodeID == result.LeaderNodeID
		}) {
			return nil
		}
		summary := fmt.Sprintf("node %q becomes the leader of %s/%d once it has caught up and has a healthy disk", result.Leader, result.Topic, result.Partition)
		return &pendingError{Progress{Summary: summary}}
	})
	return result, err
}

// chooseLeader returns the current leader if keepsLeader, and otherwise the other eligible voter that leads the least.
func (c *Client) chooseLeader(ctx context.Context, partition Partition, keepsLeader bool) (NodeSelector, error) {
	if keepsLeader && partition.LeaderNodeID != 0 {
		return NodeSelector{NodeID: partition.LeaderNodeID}, nil
	}
	cluster, err := c.GetCluster(ctx)
	if err != nil {
		return NodeSelector{}, err
	}
	candidates := cluster.listEligibleLeaders(func(nodeID identity.NodeID) bool {
		return nodeID != partition.LeaderNodeID && slices.ContainsFunc(partition.Members, func(m Member) bool { return m.NodeID == nodeID && m.IsVoter })
	})
	if len(candidates) == 0 {
		return NodeSelector{}, fmt.Errorf("%w, and partition %d has no other", ErrIneligibleLeader, partition.Partition)
	}
	return slices.MinFunc(candidates, func(a, b Node) int { return a.LeaderCount - b.LeaderCount }).getSelector(), nil
}

func (c Cluster) listEligibleLeaders(isVoter func(identity.NodeID) bool) []Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(node Node) bool { return !node.IsLive || node.State != NodeActive || !isVoter(node.NodeID) })
}

func (s *topicService) transferLeader(request *http.Request) (TransferLeaderResult, error) {
	var noResult TransferLeaderResult
	body, err := decodeBody[TransferLeaderRequest](request)
	if err != nil {
		return noResult, err
	}
	view, topic, err := s.selectTopic(request)
	if err != nil {
		return noResult, err
	}
	group, err := selectPartition(view, topic, body.Partition)
	if err != nil {
		return noResult, err
	}
	leader, err := selectNode(view, body.NodeSelector)
	if err != nil {
		return noResult, err
	}
	if err := s.checkEligibleLeader(request, group, leader.NodeSelector); err != nil {
		return noResult, fmt.Errorf("%s cannot lead %s/%d: %w", leader.NodeSelector, topic.Name, group.Partition, err)
	}
	change := &metadata.SetPreferredLeader{GroupID: group.ID, NodeID: leader.NodeID, IsPinned: !body.IsUnpinned}
	_, err = s.submitChange(request, controller.Request{SetPreferredLeader: change},
		"topic", topic.Name, "partition", group.Partition, "target_name", leader.Name, "target_node_id", leader.NodeID)
	return TransferLeaderResult{
		Topic: topic.Name, Partition: group.Partition, Leader: leader.Name, LeaderNodeID: leader.NodeID, IsPinned: change.IsPinned,
	}, err
}

func (s *topicService) checkEligibleLeader(request *http.Request, group metadata.Group, leader NodeSelector) error {
	cluster, err := s.getCluster(request)
	if err != nil {
		return err
	}
	isVoter := func(nodeID identity.NodeID) bool {
		return slices.ContainsFunc(group.Voters, func(voter identity.Member) bool { return voter.NodeID == nodeID })
	}
	var names []string
	for _, node := range cluster.listEligibleLeaders(isVoter) {
		if node.NodeID == leader.NodeID {
			return nil
		}
		names = append(names, node.Name)
	}
	return fmt.Errorf("%w (%s)", ErrIneligibleLeader, strings.Join(names, ", "))
}
