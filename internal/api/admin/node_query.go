package admin

import (
	"fmt"
	"net/http"
	"net/url"
	"strconv"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
)

// A query selects nodes by repeating one of these parameters, or both in pairs.
const (
	nodeNameParameter = "name"
	nodeIDParameter   = "node_id"
)

// probeParameter, set to false, is controller.StatusScope.SkipsProbe.
const probeParameter = "probe"

// formatNodeQuery requires that the same fields are set in all selectors.
func formatNodeQuery(selectors ...NodeSelector) string {
	query := url.Values{}
	for _, selector := range selectors {
		if selector.Name != "" {
			query.Add(nodeNameParameter, selector.Name)
		}
		if selector.NodeID != 0 {
			query.Add(nodeIDParameter, strconv.FormatUint(uint64(selector.NodeID), 10))
		}
	}
	return "?" + query.Encode()
}

// parseNodeQuery refuses what it cannot interpret, because a check of fewer nodes could pass.
func parseNodeQuery(rawQuery string) ([]NodeSelector, error) {
	query, err := url.ParseQuery(rawQuery)
	if err != nil {
		return nil, fmt.Errorf("%w: parse the query: %w", errcode.ErrInvalidArgument, err)
	}
	for parameter := range query {
		if parameter != nodeNameParameter && parameter != nodeIDParameter {
			return nil, fmt.Errorf("%w: unknown parameter %q: expected name or node_id", errcode.ErrInvalidArgument, parameter)
		}
	}
	var nodeIDs []identity.NodeID
	for _, text := range query[nodeIDParameter] {
		nodeID, err := strconv.ParseUint(text, 10, 64)
		if err != nil || nodeID == 0 {
			return nil, fmt.Errorf("%w: node_id %q is not a positive integer", errcode.ErrInvalidArgument, text)
		}
		nodeIDs = append(nodeIDs, identity.NodeID(nodeID))
	}
	return PairNodeSelectors(query[nodeNameParameter], nodeIDs)
}

func parseSingleNodeQuery(rawQuery string) (NodeSelector, error) {
	selectors, err := parseNodeQuery(rawQuery)
	if err != nil {
		return NodeSelector{}, err
	} else if len(selectors) != 1 {
		return NodeSelector{}, fmt.Errorf("%w: the query selects %d nodes, expected one", errcode.ErrInvalidArgument, len(selectors))
	}
	return selectors[0], nil
}

// PairNodeSelectors combines the elements with equal indexes. One of the lists may be empty.
func PairNodeSelectors(names []string, nodeIDs []identity.NodeID) ([]NodeSelector, error) {
	selectors := make([]NodeSelector, max(len(names), len(nodeIDs)))
	if len(selectors) == 0 {
		return nil, fmt.Errorf("%w: a node name or ID is required", errcode.ErrInvalidArgument)
	}
	if len(names) > 0 && len(nodeIDs) > 0 && len(names) != len(nodeIDs) {
		return nil, fmt.Errorf("%w: expected %d node IDs, one for each name, actual %d", errcode.ErrInvalidArgument, len(names), len(nodeIDs))
	}
	for index, name := range names {
		selectors[index].Name = name
	}
	for index, nodeID := range nodeIDs {
		selectors[index].NodeID = nodeID
	}
	return selectors, nil
}

// selectQueriedNodes returns at least one node.
func (s *nodeService) selectQueriedNodes(request *http.Request) ([]NodeResult, error) {
	selectors, err := parseNodeQuery(request.URL.RawQuery)
	if err != nil {
		return nil, err
	}
	view, err := s.syncView(request.Context())
	if err != nil {
		return nil, err
	}
	nodes := make([]NodeResult, len(selectors))
	for index, selector := range selectors {
		if nodes[index], err = selectNode(view, selector); err != nil {
			return nil, err
		}
	}
	return nodes, nil
}
