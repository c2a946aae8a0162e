package raft

import (
	"slices"

	"github.com/churnlog/churnlog/internal/base/identity"
)

// isElectorateCurrent reports whether the granted ballots, which are a quorum, may
// elect this replica. A majority of each half commits the successor of a configuration. If the
// voters without a proof can be that majority, none may remember it, so the host must confirm it.
func (g *Group) isElectorateCurrent() bool {
	isTrusted := func(voter identity.Member) bool {
		b := g.candidacy.findBallot(voter.ReplicaID)
		return b.state == ballotGranted && b.proof == proofComplete
	}
	mayBeObsolete := func(voters []identity.Member) bool {
		return len(slices.DeleteFunc(slices.Clone(voters), isTrusted)) > len(voters)/2
	}
	if configuration := g.getConfiguration(); !mayBeObsolete(configuration.Voters) && !mayBeObsolete(configuration.OutgoingVoters) {
		return true
	}
	bootIDs := make([]identity.BootID, len(g.candidacy.ballots))
	for index, b := range g.candidacy.ballots {
		bootIDs[index] = b.bootID
	}
	return g.config.IsConfigurationConfirmed(bootIDs)
}
