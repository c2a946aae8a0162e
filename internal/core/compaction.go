package core

import (
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/data/compaction"
	"github.com/churnlog/churnlog/internal/core/data/leadertask"
	"github.com/churnlog/churnlog/internal/core/data/partition"
	"github.com/churnlog/churnlog/internal/core/storage"
)

func (c *Core) newCompactionService() *compaction.Service {
	compaction.ServeSpaceReports(c.Transport, c.Store.GetUsage)
	return compaction.NewService(compaction.Config{
		Loop:               c.environment.Loop,
		Scheduler:          c.environment.Scheduler,
		Random:             c.environment.Random,
		Logger:             c.environment.Logger,
		Limits:             c.config.CompactionLimits,
		FS:                 c.Store.GetMachineFS(),
		TemporaryDirectory: c.Store.GetTemporaryDirectory(),
		GetAgreedTime:      c.Clock.GetAgreedTime,
		ObserveTransfer:    c.Host.ObserveTransfer,
		YieldThread:        c.environment.YieldThread,
	})
}

func (c *Core) newCompactionTask(groupID identity.GroupID, machine *partition.Machine) leadertask.Task {
	pauseRule := &compaction.PauseRule{
		Clock: c.environment.Loop, Transport: c.Transport, Machine: machine,
		GetCauses: func() compaction.PauseCauses { return c.findPauseCauses(groupID) },
	}
	return c.Compaction.NewTask(compaction.Partition{
		GroupID:   groupID,
		Machine:   machine,
		GetPolicy: func() compaction.Policy { return c.getCompactionPolicy(groupID) },
		IsPaused:  pauseRule.IsPaused,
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

// findPauseCauses ignores exhausted followers while the others are a quorum, because the leader then sends them nothing.
func (c *Core) findPauseCauses(groupID identity.GroupID) (causes compaction.PauseCauses) {
	voterCount := 1
	for _, follower := range c.Host.ListFollowers(groupID) {
		isExhausted := c.Host.GetDiskLevel(follower.Member.NodeID) >= storage.DiskExhausted
		causes.HasCopy = causes.HasCopy || follower.IsCatchingUp && !isExhausted && c.Agent.IsLive(follower.Member.NodeID)
		if follower.IsVoter {
			if voterCount++; isExhausted {
				causes.ExhaustedNodeIDs = append(causes.ExhaustedNodeIDs, follower.Member.NodeID)
			}
		}
	}
	if 2*len(causes.ExhaustedNodeIDs) < voterCount {
		causes.ExhaustedNodeIDs = nil
	}
	if c.Store.IsExhausted() {
		causes.ExhaustedNodeIDs = append(causes.ExhaustedNodeIDs, c.Store.GetIdentity().NodeID)
	}
	return causes
}
