package recovery

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/peer/network"
	"github.com/churnlog/churnlog/internal/core/peer/transport"
)

// ErrNodesMayRun marks a recovery that would give up nodes without evidence that they have stopped.
var ErrNodesMayRun = errcode.New("lost_nodes_may_run", "lost nodes may still run")

// listSilentNodes returns those of lostNodeIDs that are not known to have stopped. Even one of them may have
// acknowledged records that no survivor has, and a majority may still acknowledge more.
func (s *survey) listSilentNodes(lostNodeIDs []identity.NodeID) []identity.NodeID {
	return slices.DeleteFunc(slices.Clone(lostNodeIDs), func(nodeID identity.NodeID) bool {
		return s.view.IsNodeExcluded(nodeID) || s.isKnownStopped(nodeID)
	})
}

// isKnownStopped reports whether the address of a node has no process or another one. It is false for a node
// without a known address, such as the missing copy of a fork.
func (s *survey) isKnownStopped(nodeID identity.NodeID) bool {
	failure := s.failures[nodeID]
	return errors.Is(failure, network.ErrConnectionRefused) ||
		errors.Is(failure, transport.ErrNodeMismatch) || errors.Is(failure, transport.ErrClusterMismatch)
}

func (p DisasterPlan) checkNoSilentNodes() error {
	if len(p.SilentNodeIDs) == 0 {
		return nil
	}
	names := make([]string, len(p.SilentNodeIDs))
	for index, nodeID := range p.SilentNodeIDs {
		names[index] = describeNode(p.View, nodeID)
	}
	return fmt.Errorf("%w: %s may only be starting, cut off or paused, and their acknowledged records would be discarded; "+
		"wait for them, or power them off and confirm that with --lost-nodes-are-off", ErrNodesMayRun, strings.Join(names, ", "))
}
