package replica

import (
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/data/stall"
	"github.com/churnlog/churnlog/internal/core/statemachine"
)

// ledPartition implements stall.Partition.
type ledPartition struct{ *replica }

func newStallBalancer(h *Host) *stall.Balancer {
	return stall.NewBalancer(stall.Config{
		Loop: h.config.Loop, GetPolicy: h.config.GetStallPolicy, GetBusyTime: h.config.GetBusyTime,
		PeerReports: func(yield func(*stall.Report) bool) {
			for _, p := range h.peers {
				if !yield(p.stallReport) {
					return
				}
			}
		},
	})
}

// GetStallBalancer returns the part that hands over leaderships for stalls.
func (h *Host) GetStallBalancer() *stall.Balancer { return h.stalls }

// IsStalling is stall.Balancer.IsStalling.
func (h *Host) IsStalling() bool { return h.stalls.IsStalling() }

// followsStalls excludes the internal groups, whose leaders rebuild soft state.
func (p ledPartition) followsStalls() bool {
	return p.assignment.Kind == statemachine.KindPartition && !p.assignment.IsLeaderPinned
}

func (p ledPartition) mayHandOver(now time.Time) bool {
	return !p.isClosed && p.followsStalls() && p.canServe() && p.changeBudget.AllowsChange(now) &&
		!now.Before(p.leadership.earliestYieldAt) && !now.Before(p.leadership.nextTransferAt)
}

// avoidsPreferredLeader reports whether the preferred leader is another node that stalls more than this one.
func (p ledPartition) avoidsPreferredLeader() bool {
	preferred := p.host.peers[p.assignment.PreferredLeader]
	return preferred != nil && p.followsStalls() && p.host.stalls.AvoidsLeader(preferred.stallReport)
}

func (p ledPartition) GetGroupID() identity.GroupID { return p.assignment.GroupID }

func (p ledPartition) GetBytesPerSecond() int64 { return p.throttle.GetAppliedRate() }

func (p ledPartition) ListSuccessors() (successors []stall.Successor) {
	if !p.mayHandOver(p.host.config.Loop.Now()) {
		return nil
	}
	minRank := p.rankLeader(p.host.nodeID) &^ preferenceRank
	for follower := range p.group.Followers() {
		member := follower.Member
		if !follower.IsHealthy || !p.canLead(follower) || p.rankLeader(member.NodeID) < minRank || p.host.peers[member.NodeID].isDistant() {
			continue
		}
		successors = append(successors, stall.Successor{
			Report: p.host.peers[member.NodeID].stallReport, IsPreferred: member.NodeID == p.assignment.PreferredLeader,
			StartTransfer: func() bool {
				p.markReady()
				return p.startTransfer(member, p.host.config.Loop.Now())
			},
		})
	}
	return successors
}
