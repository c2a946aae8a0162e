package admin

import (
	"context"
	"net/http"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/control/cluster"
)

// Upgrade is the response of GET /v1/upgrade and POST /v1/upgrade/finalize.
type Upgrade struct {
	ClusterVersion version.Number `json:"cluster_version"`
	// HighestVersion is the highest cluster version that any node supports.
	HighestVersion version.Number `json:"highest_version"`
	Nodes          []NodeRelease  `json:"nodes"`
}

// NodeRelease is the binary of one node. Release and Versions are absent if it did not answer.
type NodeRelease struct {
	Name     string          `json:"name"`
	NodeID   identity.NodeID `json:"node_id"`
	Release  string          `json:"release,omitzero"`
	Versions version.Range   `json:"cluster_versions,omitzero"`
}

func (s *clusterService) getUpgrade(request *http.Request) (Upgrade, error) {
	return describeUpgrade(sched.Await(request.Context(), s.Loop, s.Core.Agent.SurveyReleases))
}

func (s *clusterService) finalizeUpgrade(request *http.Request) (Upgrade, error) {
	return describeUpgrade(commitChange(s.backend, request, s.Core.Agent.FinalizeUpgrade))
}

func describeUpgrade(survey cluster.ReleaseSurvey, err error) (Upgrade, error) {
	if err != nil {
		return Upgrade{}, err
	}
	upgrade := Upgrade{ClusterVersion: survey.View.ClusterVersion, HighestVersion: survey.GetHighestVersion()}
	for node := range survey.View.Nodes() {
		release := survey.Releases[node.ID]
		upgrade.Nodes = append(upgrade.Nodes, NodeRelease{Name: node.Name, NodeID: node.ID, Release: release.Name, Versions: release.Versions})
	}
	return upgrade, nil
}

// GetUpgrade returns the cluster version and the release of each node.
func (c *Client) GetUpgrade(ctx context.Context) (upgrade Upgrade, err error) {
	err = c.Call(ctx, Request{Method: http.MethodGet, Path: "/v1/upgrade"}, &upgrade)
	return upgrade, err
}

// FinalizeUpgrade activates the highest cluster version, which every node must support.
func (c *Client) FinalizeUpgrade(ctx context.Context) (upgrade Upgrade, err error) {
	err = c.Call(ctx, Request{Method: http.MethodPost, Path: "/v1/upgrade/finalize"}, &upgrade)
	return upgrade, err
}
