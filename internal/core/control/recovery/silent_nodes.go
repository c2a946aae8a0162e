package recovery

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/peer/network"
	"github.com/churnlog/churnlog/internal/core/peer/transport"
)

// ErrNodesMayRun marks a recovery after which lost nodes could still acknowledge appends.
var ErrNodesMayRun = errcode.New("lost_nodes_may_run", "lost nodes may still run")

// listSilentQuorumNodes returns those of lostNodeIDs that are not known to have stopped, and that together are a
// majority of some group, before or after its open move.
func (s *survey) listSilentQuorumNodes(lostNodeIDs []identity.NodeID) []identity.NodeID {
	isSilent, isListed := map[identity.NodeID]bool{}, map[identity.NodeID]bool{}
	for _, nodeID := range lostNodeIDs {
		isSilent[nodeID] = !s.view.IsNodeExcluded(nodeID) && !s.isKnownStopped(nodeID)
	}
	for group := range s.view.Groups() {
		for _, excluded := range []identity.Member{group.Move.Add, group.Move.Remove} {
			voters := slices.DeleteFunc(slices.Collect(group.Members()), func(member identity.Member) bool { return member == excluded })
			silent := slices.DeleteFunc(slices.Clone(voters), func(voter identity.Member) bool { return !isSilent[voter.NodeID] })
			if 2*len(silent) > len(voters) {
				for _, voter := range silent {
					isListed[voter.NodeID] = true
				}
			}
		}
	}
	return slices.Sorted(maps.Keys(isListed))
}

// isKnownStopped reports whether the address of a node has no process or another one. A missing copy of a
// fork counts too, because it accepts no append before the fork has a controller.
func (s *survey) isKnownStopped(nodeID identity.NodeID) bool {
	failure := s.failures[nodeID]
	return s.view.IsForking() || errors.Is(failure, network.ErrConnectionRefused) ||
		errors.Is(failure, transport.ErrNodeMismatch) || errors.Is(failure, transport.ErrClusterMismatch)
}

func (p DisasterPlan) checkNoSilentQuorum() error {
	if len(p.SilentNodeIDs) == 0 {
		return nil
	}
	names := make([]string, len(p.SilentNodeIDs))
	for index, nodeID := range p.SilentNodeIDs {
		names[index] = describeNode(p.View, nodeID)
	}
	return fmt.Errorf("%w: %s may only be cut off or paused, and would then acknowledge records that are discarded; "+
		"power them off, and confirm that with --lost-nodes-are-off", ErrNodesMayRun, strings.Join(names, ", "))
}
