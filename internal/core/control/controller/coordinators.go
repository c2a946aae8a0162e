package controller

import (
	"cmp"
	"fmt"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/control/placement"
)

// CreateCoordinators creates the shards of consumer groups, unless they exist.
type CreateCoordinators struct {
	// ShardCount is metadata.CoordinatorShardCount if zero. A simulation lowers it.
	ShardCount uint8 `cbor:"1,keyasint"`
}

func (c *Controller) createCoordinators(request *CreateCoordinators, done func(error)) {
	if _, exists := c.view.GetTopic(metadata.CoordinatorTopicName); exists {
		done(nil)
		return
	}
	// The consumers of a deployment start together, and one placement serves them all.
	if c.isCreatingCoordinators {
		done(fmt.Errorf("the shards of consumer groups are being created: %w", errcode.ErrUnavailable))
		return
	}
	c.isCreatingCoordinators = true
	finish := func(err error) {
		c.isCreatingCoordinators = false
		done(err)
	}
	input := c.capturePlacementInput()
	c.config.WorkQueue.Post(func() {
		placements, err := placement.PlaceInternalGroups(input, cmp.Or(int(request.ShardCount), metadata.CoordinatorShardCount))
		c.config.Loop.Post(func() {
			if err != nil {
				finish(err)
				return
			}
			creation := &metadata.CreateCoordinators{Placements: placements}
			c.proposeCommand(input.View.NewCommand(metadata.Operation{CreateCoordinators: creation}), finish)
		})
	})
}
