package admin

import (
	"context"
	"net/http"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/control/recovery"
)

// TrustDiskRequest is the body of POST /v1/recover/trust-disk.
type TrustDiskRequest struct {
	IsDryRun bool `json:"dry_run"`
}

// TrustDiskResult lists the groups that were waiting for unreachable voters.
type TrustDiskResult struct {
	IsDryRun bool           `json:"dry_run"`
	Groups   []WaitingGroup `json:"groups"`
}

// WaitingGroup is a group that cannot elect a leader without MissingNodes. A name is
// empty if it is newer than the metadata of the node that answered.
type WaitingGroup struct {
	Topic        string           `json:"topic"`
	Partition    int32            `json:"partition"`
	GroupID      identity.GroupID `json:"group_id"`
	MissingNodes []NodeSelector   `json:"missing_nodes"`
	// SilentPeers are the peer addresses or names of other nodes for which the controller group waits.
	SilentPeers []string `json:"silent_peers,omitempty"`
	// TrustedNodes is empty if the group has lost its majority, and so keeps waiting.
	TrustedNodes []NodeSelector `json:"trusted_nodes"`
}

func (s *clusterService) trustDisks(request *http.Request) (TrustDiskResult, error) {
	body, err := decodeBody[TrustDiskRequest](request)
	if err != nil {
		return TrustDiskResult{}, err
	}
	plan, err := sched.Await(request.Context(), s.Loop, s.Core.Recovery.PlanTrust)
	if err != nil {
		return TrustDiskResult{}, err
	}
	result := TrustDiskResult{IsDryRun: body.IsDryRun, Groups: describeWaitingGroups(s.Core.Agent.GetView(), plan)}
	if body.IsDryRun {
		return result, nil
	}
	s.getRequestLogger(request).Warn("an operator requested trust in unproven disks", "group_count", len(plan.Groups))
	return commitChange(s.backend, request, func(_ func() bool, done func(TrustDiskResult, error)) {
		s.Core.Recovery.ApplyTrust(plan, func(err error) { done(result, err) })
	})
}

func describeWaitingGroups(view *metadata.View, plan recovery.Plan) []WaitingGroup {
	describeNodes := func(members []identity.Member) []NodeSelector {
		nodes := make([]NodeSelector, len(members))
		for index, member := range members {
			nodes[index] = newNodeSelector(view, member.NodeID)
		}
		return nodes
	}
	groups := make([]WaitingGroup, len(plan.Groups))
	for index, planned := range plan.Groups {
		group, _ := view.GetGroup(planned.GroupID)
		topic, _ := view.GetTopicByID(group.TopicID)
		groups[index] = WaitingGroup{
			Topic:        topic.Name,
			Partition:    group.Partition,
			GroupID:      planned.GroupID,
			MissingNodes: describeNodes(planned.Missing),
			SilentPeers:  planned.SilentPeers,
			TrustedNodes: describeNodes(planned.Trusted),
		}
	}
	return groups
}

// TrustDisks lets the groups that wait for unreachable voters proceed without them.
// Acknowledged records may be lost. See package recovery.
func (c *Client) TrustDisks(ctx context.Context, request TrustDiskRequest) (TrustDiskResult, error) {
	var result TrustDiskResult
	err := c.Call(ctx, Request{Method: http.MethodPost, Path: "/v1/recover/trust-disk", Body: request}, &result)
	return result, err
}
