package core

import (
	"cmp"

	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

// applySettings passes on the cluster settings that each node enforces. Placement reads its own from the view.
func (c *Core) applySettings(settings metadata.Settings) {
	c.CatchUp.SetLimits(cmp.Or(settings.TransferBytesPerSecond, c.config.CatchUpBytesPerSecond), settings.TransferConcurrency)
	c.Store.SetFullFraction(float64(settings.DiskLimitPercent) / 100)
}
