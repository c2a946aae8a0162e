package core

import (
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/data/remote"
	"github.com/churnlog/churnlog/internal/core/service/remoteadmin"
	"github.com/churnlog/churnlog/internal/core/service/remotegc"
	"github.com/churnlog/churnlog/internal/core/storage/objectstore"
	"github.com/churnlog/churnlog/internal/core/storage/segment"
)

// startRemoteStorage follows the creation of Host, Agent and Router, and precedes the first view.
func (c *Core) startRemoteStorage() {
	environment := c.environment
	c.Remote = remote.NewService(remote.Config{
		Loop:          environment.Loop,
		Scheduler:     environment.Scheduler,
		Logger:        environment.Logger,
		Replicas:      c.Host,
		OpenStore:     environment.OpenObjectStore,
		GetPolicy:     c.getRemotePolicy,
		GetAgreedTime: c.Clock.GetAgreedTime,
		Limits:        c.config.RemoteLimits,
		SendCommit: func(groupID identity.GroupID, commit remote.Commit, done func(error)) {
			c.RemoteAdmin.SendCommit(groupID, commit, done)
		},
	})
	c.RemoteCollector = remotegc.NewCollector(remotegc.Config{
		Loop:           environment.Loop,
		Scheduler:      environment.Scheduler,
		Random:         environment.Random,
		Logger:         environment.Logger,
		Cluster:        c.Agent,
		ReadPartitions: c.Router.Read,
		GetStore:       c.Remote.GetStore,
		GetAgreedTime:  c.Clock.GetAgreedTime,
		IsControllerLeader: func() bool {
			status, _ := c.Host.GetStatus(identity.ControllerGroupID)
			return status.IsServing
		},
	})
	c.RemoteAdmin = remoteadmin.NewService(remoteadmin.Config{
		Loop:      environment.Loop,
		Scheduler: environment.Scheduler,
		Random:    environment.Random,
		Transport: c.Transport,
		Agent:     c.Agent,
		Router:    c.Router,
		Remote:    c.Remote,
		Collector: c.RemoteCollector,
		OpenStore: environment.OpenObjectStore,
	})
}

func (c *Core) stopRemoteStorage() {
	c.RemoteAdmin.Close()
	c.RemoteCollector.Close()
	c.Remote.Close()
}

func (c *Core) observeRemoteStore(view *metadata.View) {
	if store := &view.Settings.RemoteStore; store.IsSet() {
		c.Remote.SetStore(view.ClusterID, store.Location, store.ID)
		c.RemoteCollector.Start()
	}
}

func (c *Core) newRemoteReader(groupID identity.GroupID) segment.RemoteReader {
	group, _ := c.Agent.GetView().GetGroup(groupID)
	return c.Remote.NewReader(groupID, objectstore.PartitionID{TopicID: group.TopicID, Index: group.Partition})
}

func (c *Core) getRemotePolicy(groupID identity.GroupID) (remote.Policy, bool) {
	view := c.Agent.GetView()
	group, _ := view.GetGroup(groupID)
	topic, _ := view.GetTopicByID(group.TopicID)
	settings := topic.Settings.Remote
	if !settings.IsEnabled || topic.IsDeleting {
		return remote.Policy{}, false
	}
	return remote.Policy{
		Partition:            objectstore.PartitionID{TopicID: topic.ID, Index: group.Partition},
		TopicName:            topic.Name,
		SegmentMillis:        topic.Settings.SegmentMillis,
		IsPaused:             settings.IsUploadPaused,
		LocalRetentionMillis: max(settings.GetLocalRetentionMillis(), remote.Unlimited),
		HasDefaultRetention:  settings.LocalRetentionMillis == 0,
		LocalRetentionBytes:  max(settings.GetLocalRetentionBytes(), remote.Unlimited),
	}, true
}

func (c *Core) describeRemoteHealth() controller.RemoteHealth {
	return controller.RemoteHealth{Problem: c.RemoteAdmin.DescribeProblem(), Losses: c.Remote.ListLosses(), LacksStore: c.Remote.LacksStore()}
}
