package raft

import (
	"slices"

	"github.com/churnlog/churnlog/internal/base/identity"
)

// MaxOldDiskCount is the number of old disks that a group of five tolerates. They can
// be all the voters of a configuration that the group had before it grew.
const MaxOldDiskCount = 2

// isElectorateCurrent reports whether the granted ballots, which are a quorum, may
// elect this replica. A half of the configuration in which old disks could have cast
// every vote has no voter that would remember its successor, so the host must confirm it.
func (g *Group) isElectorateCurrent() bool {
	isTrusted := func(voter identity.Member) bool {
		return g.candidacy.findBallot(voter.ReplicaID).proof == proofComplete
	}
	mayBeObsolete := func(voters []identity.Member) bool {
		return len(voters) > 0 && len(voters) <= MaxOldDiskCount && !slices.ContainsFunc(voters, isTrusted)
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
