package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
)

// LocalSecrets is the result of GET /v1/local/secrets.
type LocalSecrets struct {
	// SecretIDs are the public IDs of the secrets that the node accepts, its own first.
	SecretIDs []string `json:"secret_ids"`
}

func (s *accessService) getLocalSecrets(*http.Request) (LocalSecrets, error) {
	if s.Authenticator == nil {
		return LocalSecrets{}, errNotSecured
	}
	return LocalSecrets{SecretIDs: s.Authenticator.ListSecretIDs()}, nil
}

// WaitForSecrets returns the live nodes once each has loaded exactly the secrets with expectedIDs.
// allowsEstimate accepts a list of nodes that the controller has not confirmed, and that may omit a member.
func (c *Client) WaitForSecrets(ctx context.Context, expectedIDs []string, allowsEstimate bool) (NodeList, error) {
	var list NodeList
	var steps stepCounter
	err := c.retry(ctx, func() error {
		cluster, err := c.pollCluster(ctx)
		if err != nil && (!allowsEstimate || !errors.Is(err, ErrNoController)) {
			return err
		}
		// A node that is cut off from the controller cannot tell which nodes are live.
		list.Nodes = slices.DeleteFunc(cluster.Nodes, func(node Node) bool { return !node.IsLive && !cluster.IsEstimate() })
		var blockers []string
		for _, node := range list.Nodes {
			if err := c.checkSecrets(ctx, node, expectedIDs); err != nil {
				blockers = append(blockers, fmt.Sprintf("%s: %v", node.Name, err))
			}
		}
		if len(blockers) == 0 {
			return nil
		}
		return steps.reportPending(len(blockers), "waiting for nodes to load this secret file", blockers)
	})
	return list, err
}

func (c *Client) checkSecrets(ctx context.Context, node Node, expectedIDs []string) error {
	ctx, cancel := context.WithTimeout(ctx, firstResponseTimeout)
	defer cancel()
	var local LocalSecrets
	err := c.CallNode(ctx, node.AdminAddress, Request{Method: http.MethodGet, Path: "/v1/local/secrets"}, &local)
	if err == nil && !slices.Equal(local.SecretIDs, expectedIDs) {
		return fmt.Errorf("expected the secrets %v, actual %v", expectedIDs, local.SecretIDs)
	}
	return err
}
