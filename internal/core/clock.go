package core

import (
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/control/clustertime"
)

func (c *Core) newClock() *clustertime.Clock {
	return clustertime.NewClock(clustertime.Config{
		Local:  c.environment.Scheduler,
		Logger: c.environment.Logger,
		GetCluster: func() clustertime.Cluster {
			view := c.Agent.GetView()
			if view == nil {
				return clustertime.Cluster{}
			}
			return clustertime.Cluster{NodeCount: view.CountNodes(), AcceptsUnknownTime: view.Supports(version.UnknownClusterTime)}
		},
	})
}
