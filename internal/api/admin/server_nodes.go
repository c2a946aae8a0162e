package admin

import (
	"errors"
	"fmt"
	"net/http"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

func (s *nodeService) listNodes(request *http.Request) (NodeList, error) {
	cluster, err := s.getCluster(request)
	if err == nil && cluster.IsEstimate() { // unlike Cluster, NodeList cannot mark an estimate
		err = ErrNoController
	}
	return NodeList{Nodes: cluster.Nodes}, err
}

func (s *nodeService) drainNode(request *http.Request) (NodeResult, error) {
	return s.changeNode(request, func(nodeID identity.NodeID) controller.Request {
		return controller.Request{DrainNode: &controller.DrainNode{NodeID: nodeID}}
	})
}

func (s *nodeService) undrainNode(request *http.Request) (NodeResult, error) {
	return s.changeNode(request, func(nodeID identity.NodeID) controller.Request {
		return controller.Request{UndrainNode: &controller.UndrainNode{NodeID: nodeID}}
	})
}

func (s *nodeService) removeNode(request *http.Request) (NodeResult, error) {
	return s.changeNode(request, func(nodeID identity.NodeID) controller.Request {
		return controller.Request{RemoveNode: &controller.RemoveNode{NodeID: nodeID, ChecksNodeCount: true}}
	})
}

// changeNode serves a request whose body is a NodeSelector.
func (s *nodeService) changeNode(request *http.Request, newChange func(identity.NodeID) controller.Request) (NodeResult, error) {
	selector, err := decodeBody[NodeSelector](request)
	if err != nil {
		return NodeResult{}, err
	}
	return s.changeSelectedNode(request, selector, newChange)
}

// changeSelectedNode succeeds without a change if the selected incarnation is retired.
func (s *nodeService) changeSelectedNode(request *http.Request, selector NodeSelector, newChange func(identity.NodeID) controller.Request) (NodeResult, error) {
	view, err := s.syncView(request.Context())
	if err != nil {
		return NodeResult{}, err
	}
	node, err := selectNode(view, selector)
	if err != nil || node.IsRetired {
		return node, err
	}
	view, err = s.submitChange(request, newChange(node.NodeID), "target_name", node.Name, "target_node_id", node.NodeID)
	wasRetiredConcurrently := errors.Is(err, metadata.ErrNodeNotFound)
	if err != nil && !wasRetiredConcurrently {
		return NodeResult{}, err
	}
	node.IsRetired = wasRetiredConcurrently || view.IsNodeRetired(node.NodeID)
	return node, nil
}

func selectNode(view *metadata.View, selector NodeSelector) (NodeResult, error) {
	if incarnations := view.FindNodes(selector.Name); selector.NodeID == 0 && len(incarnations) > 0 {
		selector.NodeID = incarnations[0].ID
	}
	switch node, exists := view.GetNode(selector.NodeID); {
	case selector == NodeSelector{}:
		return NodeResult{}, fmt.Errorf("%w: name or node_id is required", errcode.ErrInvalidArgument)
	case view.IsNodeRetired(selector.NodeID):
		return NodeResult{NodeSelector: selector, IsRetired: true}, nil
	case !exists:
		return NodeResult{}, fmt.Errorf("%s: %w", selector, metadata.ErrNodeNotFound)
	case selector.Name != "" && selector.Name != node.Name:
		return NodeResult{}, fmt.Errorf("%w: node ID %d belongs to %q, not to %q", errcode.ErrInvalidArgument, node.ID, node.Name, selector.Name)
	default:
		return NodeResult{NodeSelector: NodeSelector{Name: node.Name, NodeID: node.ID}}, nil
	}
}
