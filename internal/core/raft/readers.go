package raft

import (
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
)

// promptCommitCount is the number of commit indexes that one call of ExpediteCommits covers. Readers call it again with each request.
const promptCommitCount = 64

// ExpediteCommits makes a leader send its next commit indexes to the follower on nodeID without Limits.CommitDelay,
// because clients read there. It reports whether the follower lacks the current one.
func (g *Group) ExpediteCommits(nodeID identity.NodeID) (hasOutput bool) {
	if g.leadership == nil {
		return false
	}
	for _, f := range g.leadership.followers {
		if f.member.NodeID == nodeID {
			f.promptCommitCount = promptCommitCount
			return f.hasResponded && f.commitIndex < g.commitIndex && f.promptIndex < g.commitIndex
		}
	}
	return false
}

// expediteCommit also repeats a commit index that was sent in a deferrable message.
func (r *localState) expediteCommit(f *follower) {
	if f.promptCommitCount > 0 && max(f.commitIndex, f.promptIndex) < r.commitIndex && f.hasResponded && !f.isCatchingUp {
		f.promptCommitCount, f.promptIndex, f.isMessageDue = f.promptCommitCount-1, r.commitIndex, true
	}
}

// RenewTerm makes a leader stand for the next term. No log is longer than its own, so it wins after one round trip and keeps
// its uncommitted entries. The call fails during a transfer, and unless its healthy followers on eligible nodes complete a quorum.
func (g *Group) RenewTerm(isEligible func(identity.NodeID) bool, now time.Time) bool {
	if !g.IsServing() || g.leadership.transfer.target != nil || !g.CanCampaign() || !g.HasHealthyQuorum(isEligible) {
		return false
	}
	g.stepDown(now)
	g.startElection(now)
	return true
}
