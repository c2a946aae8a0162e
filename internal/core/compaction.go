package core

import (
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/data/compaction"
	"github.com/churnlog/churnlog/internal/core/data/leadertask"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/storage"
)

func (c *Core) newCompactionService() *compaction.Service {
	return compaction.NewService(compaction.Config{
		Loop:            c.environment.Loop,
		Scheduler:       c.environment.Scheduler,
		Random:          c.environment.Random,
		Logger:          c.environment.Logger,
		Limits:          c.config.CompactionLimits,
		GetAgreedTime:   c.Clock.GetAgreedTime,
		ObserveTransfer: c.Host.ObserveTransfer,
	})
}

func (c *Core) newCompactionTask(groupID identity.GroupID, machine *partition.Machine) leadertask.Task {
	return c.Compaction.NewTask(compaction.Partition{
		GroupID:   groupID,
		Machine:   machine,
		GetPolicy: func() compaction.Policy { return c.getCompactionPolicy(groupID) },
		IsPaused:  func() bool { return c.isCompactionPaused(groupID) },
	})
}

// getCompactionPolicy returns the zero Policy, which removes nothing, for a group that has left the view.
func (c *Core) getCompactionPolicy(groupID identity.GroupID) compaction.Policy {
	view := c.Agent.GetView()
	group, _ := view.GetGroup(groupID)
	topic, _ := view.GetTopicByID(group.TopicID)
	settings := topic.Settings.Compaction
	if !settings.Policy.Compacts() || topic.IsDeleting {
		return compaction.Policy{}
	}
	return compaction.Policy{
		IsEnabled:             true,
		DeleteRetentionMillis: settings.GetDeleteRetentionMillis(),
		MinLagMillis:          settings.MinLagMillis,
		MaxLagMillis:          settings.MaxLagMillis,
		MinDirtyRatio:         settings.GetMinDirtyRatio(),
		Segments:              c.getPolicy(groupID),
	}
}

// isCompactionPaused holds while a live replica copies the files, which a rewrite would make obsolete, and while
// the leader or half of the voters have exhausted disks. A disk that is only full needs compaction to free it.
func (c *Core) isCompactionPaused(groupID identity.GroupID) bool {
	voterCount, exhaustedCount := 1, 0
	for _, follower := range c.Host.ListFollowers(groupID) {
		isExhausted := c.Host.GetDiskLevel(follower.Member.NodeID) >= storage.DiskExhausted
		if follower.IsCatchingUp && !isExhausted && c.Agent.IsLive(follower.Member.NodeID) {
			return true
		}
		if follower.IsVoter {
			if voterCount++; isExhausted {
				exhaustedCount++
			}
		}
	}
	return 2*exhaustedCount >= voterCount || c.Store.GetDiskLevel() >= storage.DiskExhausted
}
