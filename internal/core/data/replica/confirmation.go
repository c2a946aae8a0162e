package replica

import (
	"slices"

	"github.com/churnlog/churnlog/internal/base/identity"
)

// configurationCheck is the state of a replica's calls to Config.ConfirmConfiguration.
type configurationCheck struct {
	isPending bool
	// confirmedBootIDs are processes that started before a successful call. A disk is
	// replaced only between two processes, so the result stays valid for these.
	confirmedBootIDs []identity.BootID
	// hasUnprovenQuorum means that a quorum with a majority of unproven disks has granted a pre-vote.
	hasUnprovenQuorum bool
}

// isConfigurationConfirmed implements raft.Config.IsConfigurationConfirmed. After a
// failure, the next pre-vote repeats the check.
func (r *replica) isConfigurationConfirmed(voterBootIDs []identity.BootID) bool {
	check, config := &r.configurationCheck, &r.host.config
	if check.hasUnprovenQuorum = true; r.host.IsLogTruncated(r.assignment.GroupID) {
		return false
	}
	if slices.Equal(voterBootIDs, check.confirmedBootIDs) {
		return true
	}
	if !check.isPending {
		check.isPending = true
		configuration := r.group.GetConfiguration()
		config.Loop.Post(func() {
			config.ConfirmConfiguration(r.assignment.GroupID, configuration, func(isCurrent bool) {
				check.isPending = false
				if isCurrent && !r.isClosed {
					check.confirmedBootIDs = voterBootIDs
					r.group.Campaign(config.Loop.Now())
					r.markReady()
				}
			})
		})
	}
	return false
}
