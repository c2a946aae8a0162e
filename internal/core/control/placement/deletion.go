package placement

import (
	"slices"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

// retireUnsealableGroups retires the groups of deleting topics that cannot commit their final
// entry without a dead node that is being removed. The deletion and the removal would otherwise
// wait for each other. Such a group can commit no append either, so it is reported as sealed.
func (p *planner) retireUnsealableGroups() {
	for _, row := range p.deletingGroups {
		if p.isUnsealable(row) {
			p.emitOperation(metadata.Operation{ReportGroup: &metadata.ReportGroup{GroupID: row.ID, IsSealed: true}})
		}
	}
}

func (p *planner) isUnsealable(row metadata.Group) bool {
	members := slices.Collect(row.Members())
	for _, member := range members {
		n := p.nodesByID[member.NodeID]
		isDead := n.isDownFor(n.UnhealthyTime+p.limits.SealTimeout) && !n.isUnhealthy()
		// Any other unreachable node may be cut off from the controller, and still serve the topic's name.
		if !n.IsLive && (n.state != metadata.NodeRemoving || !isDead) {
			return false
		}
	}
	// An open move may have reached its joint configuration, which needs both majorities.
	targetVoters := slices.DeleteFunc(members, func(member identity.Member) bool { return member == row.Move.Remove })
	return !p.hasLiveMajority(row.Voters) || !p.hasLiveMajority(targetVoters)
}

func (p *planner) hasLiveMajority(voters []identity.Member) bool {
	liveCount := 0
	for _, voter := range voters {
		if p.nodesByID[voter.NodeID].IsLive {
			liveCount++
		}
	}
	return liveCount > len(voters)/2
}
